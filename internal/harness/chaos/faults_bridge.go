package chaos

import (
	"os"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// bridgeNode is one of the bridges, which all serve the same withdrawals at once.
type bridgeNode struct {
	*devnet.Process
	client *bridge.Client
}

func (c *cluster) addBridges() error {
	for _, process := range c.GetProcesses(deployment.Bridge) {
		client, err := bridge.NewClient(process.GetRPCURL())
		if err != nil {
			return err
		}
		c.bridges = append(c.bridges, &bridgeNode{process, client})
	}
	return nil
}

// restartBridges restarts one bridge or all of them, and leaves time for claims before the next fault.
func (i *injector) restartBridges(prepare func(*devnet.Process), changeData func(directory string) error) {
	targets := shuffle(i.random, i.GetProcesses(deployment.Bridge))[:1+i.random.IntN(len(i.bridges))]
	for _, target := range targets {
		if prepare != nil {
			prepare(target)
		}
	}
	i.sleepBetween(time.Second, 3*time.Second)
	i.restartAll(targets, time.Second, changeData)
	i.sleepBetween(time.Second, 2*time.Second)
}

func (i *injector) crashBridges()   { i.restartBridges(nil, nil) }
func (i *injector) wipeBridges()    { i.restartBridges(nil, os.RemoveAll) }
func (i *injector) restoreBridges() { i.restartBridges(i.copyData, restoreData) }

// pauseBridges pauses and resumes releases as a guardian, while claims are in flight.
func (i *injector) pauseBridges() {
	guardian, err := i.GetAdminKey(deployment.GuardianKey).Load()
	if err != nil {
		i.abort(err)
		return
	}
	for _, action := range []protocol.BridgeAction{protocol.BridgePause, protocol.BridgeResume} {
		control := &protocol.BridgeControl{Action: action, Version: i.getSummary().Bridge.Version}
		i.submitUntilAccepted(guardian, protocol.Submission{BridgeControl: control})
		i.sleepBetween(0, 2*time.Second)
	}
}

func (i *injector) crashMonitor() {
	i.restartAll(i.monitors, time.Second, choose(i.random, []func(string) error{nil, os.RemoveAll}))
	i.sleepBetween(time.Second, 2*time.Second)
}
