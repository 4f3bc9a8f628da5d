package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/audit"
	"arbiter/internal/l1"
	"arbiter/protocol"
)

// addBridgePause keeps the bridge paused while a wrong resolved root is not denied. The monitor is not ready while that
// fails.
func (m *monitor) addBridgePause(roots *wrongRoots) {
	const help = "1 if the parameter monitors lists this monitor's key, and its simulated pause stops any L1 portal."
	m.AddGauge("arbiter_monitor_can_pause", help, func() float64 {
		isListed := m.signer != nil && slices.Contains(m.GetParameters().Monitors, m.signer.Address())
		if isListed && (m.portal == nil || m.portal.CanPause()) {
			return 1
		}
		return 0
	})
	pause := m.addCheck("pause_bridge", func(ctx context.Context) error {
		if wrong := roots.getWrongClaim(); wrong.HasWrongRoot && m.signer != nil {
			return m.pauseBridge(ctx, wrong)
		}
		return nil
	})
	pause.getTrigger = roots.getChanged
}

func (m *monitor) pauseBridge(ctx context.Context, wrong audit.WrongClaim) error {
	summary, err := m.Arbiter.GetSummary(ctx)
	control := summary.Bridge
	control.Open = true // A bridge can open the list at any time.
	if err != nil || control.CheckRelease(wrong.Epoch) != nil {
		return err
	}
	pause := protocol.BridgeControl{Action: protocol.BridgePause, Epoch: wrong.Epoch, Note: wrong.Detail}
	if err := m.Arbiter.ControlBridge(ctx, m.signer, pause); err != nil {
		return fmt.Errorf("pause the bridge: %w", err)
	}
	m.Logger.Error("paused the bridge", "cause", wrong.Detail)
	return nil
}

// addPortalPause keeps the L1 portal, if there is one, paused while a resolved root is wrong or the bridge is paused.
func (m *monitor) addPortalPause(roots *wrongRoots, bridgePaused *alert) (err error) {
	if m.settings.L1URL == "" && m.Domain.Vault == nil {
		return nil
	}
	if m.signer == nil {
		return errors.New("key is required, because the monitor pauses the L1 portal")
	}
	wrongGame, err := m.addGameCheck()
	if err := errors.Join(err, m.addAttachmentCheck()); err != nil {
		return err
	}
	m.portal, err = l1.NewPauser(m.settings.Location, m.Domain, m.signer, m.Logger)
	getReason := func() string {
		if wrong := roots.getWrongClaim(); wrong.HasWrongRoot {
			return wrong.Detail
		}
		if wrongGame.isFiring.Load() {
			return "a root on L1 is wrong or cannot be verified"
		}
		if bridgePaused.needsAction(m.portal.GetLastPausedTime()) {
			return "the arbiter's bridge is paused or a root is denied"
		}
		return ""
	}
	m.portalTasks = append(m.portalTasks, func(ctx context.Context) error {
		m.portal.Run(ctx, getReason)
		return ctx.Err()
	})
	return err
}
