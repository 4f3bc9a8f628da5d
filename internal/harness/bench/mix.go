package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// mixWarmUp lets a mix open its connections and fill the replicas' queues before the first seal.
const mixWarmUp = 2 * time.Second

// loadProcess is a running Scenario.LoadCommand. It is a separate process, so that its tens of thousands of goroutines
// do not delay the clients that are being timed.
type loadProcess struct {
	command *exec.Cmd
	output  *json.Decoder
}

// startMix starts the scenario's loads, unless an earlier round has.
func (r *round) startMix(ctx context.Context) error {
	if len(r.Loads) == 0 || r.mix != nil {
		return nil
	}
	plan, err := r.encodeLoadPlan()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, r.LoadCommand[0], r.LoadCommand[1:]...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", r.LoadProcessors))
	command.Stdin = bytes.NewReader(plan)
	command.Stderr = os.Stderr
	command.SysProcAttr = devnet.NewChildAttributes()
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	r.mix = &loadProcess{command: command, output: json.NewDecoder(output)}
	if err := r.mix.output.Decode(new(any)); err != nil {
		return fmt.Errorf("start the load: %w", err)
	}
	service.Sleep(ctx, mixWarmUp)
	return nil
}

func (r *round) encodeLoadPlan() ([]byte, error) {
	ca, err := os.ReadFile(string(r.cluster.GetEndpoints().ArbiterCA))
	if err != nil {
		return nil, err
	}
	network := r.cluster.GetNetwork()
	plan := load.Plan{
		Loads: r.Loads, Seed: r.Seed, Genesis: r.cluster.Domain.Genesis, CA: string(ca), SharesAddress: r.SharesAddress,
		URLs: map[load.Service][]string{
			load.ServiceReplica: r.getJunkURLs(),
			load.ServiceRollup:  network.GetRollupURLs(),
			load.ServiceBridge:  network.GetBridgeURLs(),
		},
		Hashes: r.seed.NewHashes(1),
		Junk:   junk.BuildSubmissions(r.describeJunkTarget(), r.seed.Derive("mix")),
	}
	for _, claim := range r.chain.Claims {
		proposal := protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints}
		plan.CorrectClaims = append(plan.CorrectClaims, proposal)
		plan.Hashes = append(plan.Hashes, claim.ID)
	}
	for _, attacker := range r.flood {
		plan.Hashes = append(plan.Hashes, attacker.Proposals[0].ClaimID)
	}
	return json.Marshal(plan)
}

func (r *runner) stopMix() error {
	if r.mix == nil {
		return nil
	}
	signalError := r.mix.command.Process.Signal(syscall.SIGTERM)
	decodeError := r.mix.output.Decode(&r.report.LoadStatistics)
	if err := errors.Join(signalError, decodeError, r.mix.command.Wait()); err != nil {
		return fmt.Errorf("stop the load: %w", err)
	}
	return nil
}
