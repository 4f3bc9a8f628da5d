package devnet

import (
	"context"
	"fmt"
	"strings"

	"arbiter/protocol"
)

func (d *demo) printBanner(summary protocol.Summary) {
	network := d.GetNetwork()
	if d.Resumed {
		d.printer.Printf("Resuming after epoch %d, with the parameters stored in the directory.", summary.ResolvedEpoch)
	}
	d.printer.Printf("Devnet is ready: %d processes, rule version %d, window %s, bond %s",
		len(d.listAllProcesses()), summary.RuleVersion, d.Domain.Window(), d.Domain.Bond)
	d.printer.Printf("  dashboard and API  %s", strings.Join(network.ArbiterURLs, "  "))
	d.printer.Printf("  rollup             %s", network.RollupURL)
	if d.L2 == nil {
		d.printer.Printf("  bridge             %s", network.BridgeURL)
	} else {
		d.printer.Printf("  L2 (op-geth)       %s", network.L2URLs[0])
	}
	if d.L1 != nil {
		d.printer.Printf("  L1 (geth)          %s", d.L1.URL)
		d.printer.Printf("  portal             %s", d.L1.Contracts.Portal.Address)
		d.printer.Printf("  bond vault         %s", d.L1.Contracts.Vault.Address)
	}
	d.printer.Printf("  client commands    export ARBITER_NETWORK='%s'\n\n",
		strings.ReplaceAll(d.Directory, "'", `'\''`))
}

// followEvents reports the events after start. It returns once EpochCount epochs have resolved.
func (d *demo) followEvents(ctx context.Context, start protocol.Summary) error {
	for update, err := range d.Client.StreamEvents(ctx, start.EventCount+1) {
		if err != nil {
			return fmt.Errorf("follow events: %w", err)
		}
		for _, event := range update.Items {
			switch event.Kind {
			case protocol.EventSealed:
				d.printer.Printf("epoch %d sealed", event.Epoch)
			case protocol.EventEliminated:
				d.printer.Printf("epoch %d eliminated %s, which forfeits %s", event.Epoch, event.Account, event.Amount)
			case protocol.EventResolved:
				isLast := uint64(event.Epoch-start.ResolvedEpoch) == d.EpochCount
				err := d.checkResolution(ctx, event.Epoch, isLast)
				if err != nil || isLast {
					return err
				}
			}
		}
	}
	return nil
}

// checkResolution verifies an epoch's certificate, compares its root with the rollup's, and checks the ledger.
func (d *demo) checkResolution(ctx context.Context, epoch protocol.Uint64, isLast bool) error {
	root, err := d.Client.GetRoot(ctx, epoch)
	if err != nil {
		return fmt.Errorf("get the root of epoch %d: %w", epoch, err)
	} else if root == nil {
		return fmt.Errorf("epoch %d has a resolved event but no root", epoch)
	}
	switch expected, err := d.rollup.GetEpochRoot(ctx, epoch); {
	case err != nil && d.EpochCount > 0:
		return fmt.Errorf("compare the root of epoch %d: %w", epoch, err)
	case err != nil:
		d.printer.Printf("epoch %d resolved to %s, not compared: %v", epoch, root.Root, err)
	case root.Root != expected:
		return fmt.Errorf("epoch %d resolved to %s, expected the rollup's root %s", epoch, root.Root, expected)
	default:
		d.printer.Printf("epoch %d resolved to %s, the rollup's root", epoch, root.Root)
	}
	ledger, err := d.Client.GetLedger(ctx)
	if err != nil {
		return fmt.Errorf("get the ledger: %w", err)
	}
	if sum, overflow := ledger.Held.Add(ledger.Paid); overflow || sum != ledger.Deposited {
		return fmt.Errorf("ledger imbalance: deposited %s, held %s, paid %s", ledger.Deposited, ledger.Held,
			ledger.Paid)
	}
	if !isLast {
		return nil
	}
	d.printer.Printf("\nLedger: deposited %s = held %s + paid %s; %d identities eliminated",
		ledger.Deposited, ledger.Held, ledger.Paid, ledger.EliminatedCount)
	return nil
}
