package client

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

// ControlBridge submits control at the current version of the bridge state. It repeats the submission if another
// control is accepted first, except for a resume, whose sender must first see why that happened.
func (c *Client) ControlBridge(
	ctx context.Context, signer protocol.DigestSigner, control protocol.BridgeControl,
) error {
	for {
		summary, err := c.GetSummary(ctx)
		if err != nil {
			return err
		}
		if summary.RuleVersion < protocol.RuleVersion2 {
			return protocol.Errorf(protocol.ReasonRuleVersion, "%s needs rule version 2, but the cluster has version 1",
				control.Action)
		}
		control.Version = summary.Bridge.Version
		_, err = c.SignAndSubmit(ctx, signer, &protocol.Submission{BridgeControl: &control})
		if isOutcomeUnknown(err) && control.Action == protocol.BridgeResume {
			return fmt.Errorf("%w; resume again only if the bridge state still has version %d, "+
				"because a later pause may have another cause", err, control.Version)
		}
		if GetRejection(err) != protocol.ReasonStaleVersion || control.Action == protocol.BridgeResume {
			return err
		}
	}
}
