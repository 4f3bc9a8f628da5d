package peerapi

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/platform/clocktest"
)

const linkBytesPerSecond = 500e6 / 8

// testLink is one direction of a link of 500 Mbit/s with an unlimited buffer, on a simulated clock.
type testLink struct {
	frames chan delayedFrame

	mutex sync.Mutex
	delay time.Duration
	// idleAt is when the buffer is empty, and maxQueueDelay the longest that a frame has waited in it.
	idleAt        time.Time
	maxQueueDelay time.Duration
}

type delayedFrame struct {
	encoded   []byte
	arrivesAt time.Time
}

// linkEnd implements transport.Stream.
type linkEnd struct {
	ctx           context.Context //nolint:containedctx // A stream has one.
	output, input *testLink
	// wakeUpDelays, if set, draws the time for which the process waits for a processor after each wait for a frame.
	wakeUpDelays func() time.Duration
}

func newLinkEnds(t *testing.T, roundTrip time.Duration) (near, far linkEnd) {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // The frames in flight arrive.
	newLink := func() *testLink { return &testLink{frames: make(chan delayedFrame, 1<<16), delay: roundTrip / 2} }
	near = linkEnd{ctx: t.Context(), output: newLink(), input: newLink()}
	return near, linkEnd{ctx: t.Context(), output: near.input, input: near.output}
}

func (e linkEnd) Context() context.Context { return e.ctx }

func (e linkEnd) SendMsg(message any) error {
	encoded, err := proto.Marshal(message.(proto.Message))
	link := e.output
	link.mutex.Lock()
	defer link.mutex.Unlock()
	queueDelay := max(time.Until(link.idleAt), 0)
	link.maxQueueDelay = max(link.maxQueueDelay, queueDelay)
	link.idleAt = time.Now().Add(queueDelay + time.Duration(len(encoded))*time.Second/linkBytesPerSecond)
	link.frames <- delayedFrame{encoded, link.idleAt.Add(link.delay)}
	return err
}

func (e linkEnd) RecvMsg(message any) error {
	start := time.Now()
	select {
	case frame := <-e.input.frames:
		time.Sleep(time.Until(frame.arrivesAt))
		if e.wakeUpDelays != nil && time.Since(start) > 0 {
			time.Sleep(e.wakeUpDelays())
		}
		return proto.Unmarshal(frame.encoded, message.(proto.Message))
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
}

func (l *testLink) change(edit func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	edit()
}

func TestPacedStreamFillsALinkWithoutAQueue(t *testing.T) {
	for name, roundTrips := range map[string][2]time.Duration{
		"local":          {200 * time.Microsecond, 200 * time.Microsecond},
		"distant":        {80 * time.Millisecond, 80 * time.Millisecond},
		"a longer route": {time.Millisecond, 40 * time.Millisecond},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			near, far := newLinkEnds(t, roundTrips[0])
			sender, receiver := newPacedStream(near), newPacedStream(far)
			go func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }()
			receive := func(linkSeconds float64) {
				_, err := io.CopyN(io.Discard, receiver, int64(linkSeconds*linkBytesPerSecond))
				require.NoError(t, err)
			}
			receive(0.1)
			near.output.change(func() { near.output.delay = roundTrips[1] - roundTrips[0]/2 })
			receive(1.5)
			near.output.change(func() { near.output.maxQueueDelay = 0 })
			start := time.Now()
			receive(0.5)
			require.InEpsilon(t, 0.5, time.Since(start).Seconds(), 0.05)
			near.output.change(func() { require.Less(t, near.output.maxQueueDelay, 3*targetQueueDelay) })
		})
	}
}

// Known issue starved-catch-up.
func TestPacedStreamFillsTheLinkToAStarvedReceiver(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const size, meanDelay = 24 << 20, 25 * time.Millisecond
		near, far := newLinkEnds(t, 200*time.Microsecond)
		random := rand.New(rand.NewPCG(1, 1))
		far.wakeUpDelays = func() time.Duration { return time.Duration(random.Int64N(int64(2 * meanDelay))) }
		sender, receiver := newPacedStream(near), newPacedStream(far)
		go func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }()
		start := time.Now()
		_, err := io.CopyN(io.Discard, receiver, size)
		require.NoError(t, err)
		linkFraction := size / time.Since(start).Seconds() / linkBytesPerSecond
		t.Logf("%.1f%% of the link", 100*linkFraction)
		knownissue.ExpectFailure(t, linkFraction < 0.5, "the window takes a scheduler's delays for a queue")
	})
}

func TestPacedStreamDeliversWhileTheOtherDirectionIsUnread(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		near, far := newLinkEnds(t, time.Millisecond)
		first, second := newPacedStream(near), newPacedStream(far)
		expected := make([]byte, 4*maxUnreadFrames)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		for _, stream := range []*pacedStream{first, second} {
			go func() {
				_, _ = io.CopyBuffer(stream, io.LimitReader(bytes.NewReader(expected), 1<<20), make([]byte, 1))
			}()
		}
		for _, stream := range []*pacedStream{first, second} {
			time.Sleep(time.Second)
			received := make([]byte, len(expected))
			_, err := io.ReadFull(stream, received)
			require.NoError(t, err)
			require.Equal(t, expected, received)
		}
	})
}

func TestPacedStreamRefusesAPeerThatIgnoresItsLimits(t *testing.T) {
	for name, test := range map[string]struct {
		frame *peerpb.PatchFrame
		count int
	}{
		"a large frame":   {&peerpb.PatchFrame{Data: make([]byte, maxFrameSize+1)}, 1},
		"too many frames": {&peerpb.PatchFrame{Data: []byte{1}}, maxUnreadFrames + 1},
		"a false receipt": {&peerpb.PatchFrame{ReceivedCount: 1}, 1},
		"a false read":    {&peerpb.PatchFrame{ReadCount: 1}, 1},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			near, far := newLinkEnds(t, time.Millisecond)
			stream := newPacedStream(near)
			for range test.count {
				require.NoError(t, far.SendMsg(test.frame))
			}
			time.Sleep(time.Second)
			_, err := stream.Write([]byte{1})
			require.ErrorContains(t, err, "frame")
		})
	}
}
