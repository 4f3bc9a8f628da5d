package monitor

import (
	"context"
	"errors"

	"arbiter/internal/l1"
)

// AlertWrongRootOnL1 fires for a game on L1 whose root is wrong, or has been unverifiable for half the portal's delay.
const AlertWrongRootOnL1 = "wrong_root_on_l1"

func (m *monitor) addGameCheck() (*alert, error) {
	locator, err := m.settings.NewLocator(m.Domain)
	if err != nil {
		return nil, err
	}
	watcher := l1.NewGameWatcher(locator, l1.RootSources{
		Rollup: m.Rollup, Arbiter: m.Arbiter, IsPrunedOrEqual: m.Rollup.IsPrunedOrEqual,
	})
	record := loadGameRecord(m, watcher)
	save := m.newCheck("save_verified_games", record.saveProgress)
	m.portalTasks = append(m.portalTasks, func(ctx context.Context) error {
		return errors.Join(save.run(ctx), record.saveProgress(ctx))
	})
	state := m.newAlert(AlertWrongRootOnL1)
	m.portalTasks = append(m.portalTasks, m.newCheck(AlertWrongRootOnL1, state.newStep(record.findProblem)).run)
	return state, nil
}
