package consensus

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/wire/codec"
)

func TestLeaderBehindAPathMTUBlackHoleIsReplaced(t *testing.T) {
	for name, isInbound := range map[string]bool{"to the leader": true, "from the leader": false} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, followers := cluster.findLeader()
			for ends, proxy := range cluster.proxies {
				if (isInbound && ends.target == leader) || (!isInbound && ends.source == leader) {
					proxy.SetMaxPacketSize(1400)
				}
			}
			require.Eventually(t, func() bool {
				return slices.ContainsFunc(followers, (*testNode).IsLeader) && !leader.service.getStatus().IsReady
			}, testTimeout, pollInterval)
			for _, follower := range followers {
				follower.commit()
			}
		})
	}
}

// largeCommand is as many increments as its value.
type largeCommand int

func (c largeCommand) GetSize() int { return int(c) }

func (c largeCommand) Encode(encoder *codec.Codec) { encoder.Fixed(make([]byte, c)) }

func (largeCommand) Complete(any, int, error) {}

// The probes wait behind the forwarded proposals, while the pings and the acknowledgements still arrive.
func TestLeaderThatReceivesNoLargeProposalIsReplacedInTime(t *testing.T) {
	for name, maxPacketSize := range map[string]int{"jumbo frames": 4000, "no ping": 12_000} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, followers := cluster.findLeader()
			for _, follower := range followers {
				follower.commit()
			}
			for _, follower := range followers {
				cluster.proxies[link{follower, leader}].SetMaxPacketSize(maxPacketSize)
				require.NoError(t, follower.getIncarnation().SubmitCommands(largeCommand(256<<10)))
			}
			time.Sleep(MaxTimeLead)
			require.True(t, slices.ContainsFunc(followers, (*testNode).IsLeader))
		})
	}
}

// relayRecords relays a TLS connection to address, and passes visit the position of each record that source sends.
func (c *testCluster) relayRecords(source net.Conn, address string, visit func(offset, length int64)) {
	defer source.Close()
	target, err := c.network.Dial(c.Context(), address)
	if err != nil {
		return
	}
	defer target.Close()
	go func() { _, _ = io.Copy(source, target) }()
	records := io.TeeReader(source, target)
	for offset := int64(0); ; {
		var header [5]byte
		if _, err := io.ReadFull(records, header[:]); err != nil {
			return
		}
		length, _ := io.CopyN(io.Discard, records, int64(binary.BigEndian.Uint16(header[3:])))
		visit(offset, length)
		offset += length
	}
}

func TestFirstPingOfAConnectionFillsAJumboFrame(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const frameSize = 9000
		cluster := newStoppedCluster(t, 3)
		listener := cluster.network.Listen()
		defer listener.Close()
		source, target := cluster.nodes[0], cluster.nodes[1]
		proxy := target.newProxy()
		var hasJumboRecord atomic.Bool
		go func() {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				go cluster.relayRecords(connection, proxy.Address(), func(offset, length int64) {
					if offset < frameSize && length >= frameSize {
						hasJumboRecord.Store(true)
					}
				})
			}
		}()
		source.settings.Peers = map[string]string{target.member.Name: listener.Addr().String()}
		cluster.startNodes()
		require.Eventually(t, hasJumboRecord.Load, testTimeout, pollInterval)
	})
}
