package schedule_test

import (
	"fmt"
	"testing"
)

// BenchmarkAttackSize reports the time spent in the schedule alone, which should be linear in each size.
func BenchmarkAttackSize(b *testing.B) {
	attacks := []struct {
		name  string
		sizes []int
		run   func(s *simulation, size int)
	}{
		{"claims", []int{20_000, 200_000}, func(s *simulation, size int) { s.postFlood(50, size/50) }},
		{"identities", []int{500, 5000}, func(s *simulation, size int) { s.postFlood(size, 40) }},
		{"depth", []int{200, 2000}, func(s *simulation, size int) {
			s.sealEpochs(size - 1)
			for segment := range 50 {
				attacker := s.addAttacker()
				s.extendBranch(attacker, s.proposeWrongClaim(attacker, 1, segment))
			}
		}},
	}
	for _, attack := range attacks {
		for _, size := range attack.sizes {
			b.Run(fmt.Sprintf("%s=%d", attack.name, size), func(b *testing.B) {
				for b.Loop() {
					s, p := startSimulation(b, parameters{}, 1)
					s.advanceTime(heartbeatMs)
					attack.run(s, size)
					s.settleEpochs()
					b.ReportMetric(p.scheduleTime.Seconds()*1000, "schedule-ms")
				}
			})
		}
	}
}
