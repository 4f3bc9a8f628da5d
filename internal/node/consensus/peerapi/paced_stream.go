package peerapi

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/platform/iomutex"
	"arbiter/internal/platform/transport"
)

const (
	maxFrameSize = 64 << 10
	// minFramesPerWindow keeps the link busy while an acknowledgement travels.
	minFramesPerWindow = 4
	// maxUnreadFrames bounds the memory of a receiver.
	maxUnreadFrames = 512
	// readFramesPerAck is how often a receiver reports its reads without a new frame.
	readFramesPerAck = 64
)

// pacedStream is either end of a stream of bytes in both directions, each with a congestionWindow. One goroutine may
// read and another write.
type pacedStream struct {
	stream    transport.Stream
	sendMutex iomutex.Mutex

	mutex sync.Mutex
	// changed is signaled after each change of the fields below.
	changed sync.Cond
	// err ends the stream. Read first returns the unread frames.
	err error

	unread [][]byte
	// own counts the frames that this end has received and read, and reported is what it has sent of that.
	own, reported frameCounts

	window congestionWindow
	// inFlight holds the sent frames from number peer.received on, and inFlightSize is their size.
	inFlight     []sentFrame
	inFlightSize int
	peer         frameCounts
}

type frameCounts struct{ received, read uint64 }

type sentFrame struct {
	size   int
	sentAt time.Time
}

// newPacedStream starts two goroutines, which end with stream.
func newPacedStream(stream transport.Stream) *pacedStream {
	s := &pacedStream{stream: stream, window: congestionWindow{size: initialWindowSize}}
	s.changed.L = &s.mutex
	go func() { s.end(s.receiveFrames()) }()
	go s.sendAcks()
	return s
}

// Close interrupts Read and Write.
func (s *pacedStream) Close() error {
	s.end(io.ErrClosedPipe)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unread = nil
	return nil
}

func (s *pacedStream) end(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = cause
	}
	s.changed.Broadcast()
}

// receiveFrames never waits for Read, so that a round trip measures only the network.
func (s *pacedStream) receiveFrames() error {
	for {
		var frame peerpb.PatchFrame
		if err := s.stream.RecvMsg(&frame); err != nil {
			return err
		}
		if err := s.acceptFrame(&frame); err != nil {
			return err
		}
	}
}

func (s *pacedStream) acceptFrame(frame *peerpb.PatchFrame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Broadcast()
	data, ackedCount := frame.GetData(), frame.GetReceivedCount()-s.peer.received
	switch {
	case s.err != nil:
		return s.err
	case len(data) > maxFrameSize, len(data) > 0 && len(s.unread) == maxUnreadFrames:
		return fmt.Errorf("frame of %d bytes after %d unread ones, limits %d and %d",
			len(data), len(s.unread), maxFrameSize, maxUnreadFrames)
	case ackedCount > uint64(len(s.inFlight)), frame.GetReadCount() > frame.GetReceivedCount():
		return errors.New("the peer has acknowledged a frame that was not sent")
	case len(data) > 0:
		s.unread = append(s.unread, data)
		s.own.received++
	}
	for _, acked := range s.inFlight[:ackedCount] {
		s.inFlightSize -= acked.size
		s.window.recordAck(acked.size, acked.sentAt)
	}
	s.inFlight = s.inFlight[ackedCount:]
	s.peer = frameCounts{frame.GetReceivedCount(), frame.GetReadCount()}
	return nil
}

func (s *pacedStream) sendAcks() {
	for s.waitUntilAckDue() && s.sendFrame(nil) == nil {
		continue
	}
}

func (s *pacedStream) waitUntilAckDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil && s.own.received == s.reported.received && s.own.read < s.reported.read+readFramesPerAck {
		s.changed.Wait()
	}
	return s.err == nil
}

func (s *pacedStream) sendFrame(data []byte) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.mutex.Lock()
	counts := s.own
	s.reported = counts
	s.mutex.Unlock()
	return s.stream.SendMsg(&peerpb.PatchFrame{Data: data, ReceivedCount: counts.received, ReadCount: counts.read})
}

func (s *pacedStream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.unread) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.changed.Wait()
	}
	count := copy(buffer, s.unread[0])
	if s.unread[0] = s.unread[0][count:]; len(s.unread[0]) == 0 {
		s.unread[0], s.unread = nil, s.unread[1:]
		if s.own.read++; s.own.read == s.reported.read+readFramesPerAck {
			s.changed.Broadcast()
		}
	}
	return count, nil
}

func (s *pacedStream) Write(data []byte) (count int, err error) {
	for count < len(data) {
		size, err := s.reserveFrame(len(data) - count)
		if err != nil {
			return count, err
		}
		// After io.EOF, the receiving goroutine learns why the stream has ended.
		if err := s.sendFrame(data[count : count+size]); err != nil && !errors.Is(err, io.EOF) {
			return count, err
		}
		count += size
	}
	return count, nil
}

// reserveFrame waits until a frame may be sent, and returns its size.
func (s *pacedStream) reserveFrame(maxSize int) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; s.err == nil; s.changed.Wait() {
		size := min(maxSize, maxFrameSize, s.window.size/minFramesPerWindow)
		if s.inFlightSize+size > s.window.size {
			s.window.wasFull = true
		} else if s.peer.received+uint64(len(s.inFlight))-s.peer.read < maxUnreadFrames {
			s.inFlight = append(s.inFlight, sentFrame{size, time.Now()})
			s.inFlightSize += size
			return size, nil
		}
	}
	return 0, s.err
}
