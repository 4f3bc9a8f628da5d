package monitor

import (
	"context"
	"time"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// AlertPortalChanged fires while a change of the portal's factory, registry, game type or lockbox keeps the roots from
// the portal, or the monitors from pausing it.
const AlertPortalChanged = "portal_changed"

// attachmentIntervalFactor spaces the reads of the attachment, whose requests share a provider's quota with the pause.
const attachmentIntervalFactor = 10

// attachmentCheck belongs to the goroutine of its check.
type attachmentCheck struct {
	monitor *monitor
	locator *l1.Locator
	// problem and lockbox are the results of the last successful read, at readTime.
	problem  string
	lockbox  protocol.Address
	readTime time.Time
}

func (m *monitor) addAttachmentCheck() error {
	locator, err := m.settings.NewLocator(m.Domain)
	step := m.newAlert(AlertPortalChanged).newStep((&attachmentCheck{monitor: m, locator: locator}).findProblem)
	m.portalTasks = append(m.portalTasks, m.newCheck(AlertPortalChanged, step).run)
	return err
}

func (c *attachmentCheck) findProblem(ctx context.Context) (string, error) {
	if time.Since(c.readTime) < attachmentIntervalFactor*time.Duration(c.monitor.settings.Interval) {
		return c.problem, nil
	}
	ctx, cancel := context.WithTimeout(ctx, l1.RoundTimeout)
	defer cancel()
	contracts, err := c.locator.RefreshContracts(ctx)
	if err != nil {
		return "", err
	}
	problems, err := contracts.FindAttachmentProblems(ctx)
	if err != nil {
		return "", err
	}
	lockbox, err := contracts.GetLockbox(ctx)
	if err != nil {
		return "", err
	}
	if !c.readTime.IsZero() && lockbox != c.lockbox {
		c.monitor.Logger.Warn("the portal has a new lockbox", "lockbox", lockbox, "former_lockbox", c.lockbox)
	}
	c.problem, c.lockbox, c.readTime = "", lockbox, time.Now()
	if len(problems) > 0 && problems[0].Kind != protocol.L1NotAttached {
		c.problem = problems[0].Detail
	}
	return c.problem, nil
}
