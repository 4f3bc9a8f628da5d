package witness

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/fleet/placement"
)

// RegisterMetrics exports the source's traffic and the size of its cache.
func (s *Source) RegisterMetrics(registry prometheus.Registerer) {
	factory := promauto.With(registry)
	for source := range s.receivedSizes {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "arbiter_data_received_bytes_total", Help: "Data of segments that the process has received.",
			ConstLabels: prometheus.Labels{"source": placement.Source(source).String()},
		}, func() float64 { return float64(s.receivedSizes[source].Load()) })
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_data_sent_bytes_total", Help: "Data of segments sent to peers or to the object store.",
	}, func() float64 { return float64(s.sentSize.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_data_cache_bytes", Help: "Size of the cache's files."},
		func() float64 { return float64(s.cache.getSize()) })
}

func (s *Source) countReceivedBytes() (size int64) {
	for source := range s.receivedSizes {
		size += s.receivedSizes[source].Load()
	}
	return size
}

// CountCachedSegments returns the number of complete segments whose witnesses need no download.
func (s *Source) CountCachedSegments() (count int) {
	for _, held := range s.cache.getInventory() {
		for index := range s.layout.SegmentCount {
			_, hasLedger := held.FindLedger(s.layout, index)
			if hasLedger && held.CountBlocks(s.layout, index) == s.layout.BlocksPerSegment {
				count++
			}
		}
	}
	return count
}
