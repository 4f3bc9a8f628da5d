// Payer prints each withdrawal of a deployment once it may be paid. See "Write your own payer" in
// docs/runbooks/payer.md.
//
// Usage: payer HOLD GENESIS_HASH URL,URL,... SIGNER,SIGNER,...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"arbiter/client"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: payer HOLD GENESIS_HASH URL,URL,... SIGNER,SIGNER,...")
	}
	hold, err := time.ParseDuration(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	options := client.Options{GenesisHash: common.HexToHash(os.Args[2]), Endpoints: strings.Split(os.Args[3], ",")}
	for signer := range strings.SplitSeq(os.Args[4], ",") {
		options.Signers = append(options.Signers, common.HexToAddress(signer))
	}
	arbiter, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}

	var cursor client.PaymentCursor // A real payer loads the one that it has saved.
	for payment, err := range arbiter.StreamPayments(context.Background(), hold, cursor) {
		if err != nil {
			log.Fatal(err)
		}
		// A real payer moves the funds with WithdrawalHash as the idempotency key, and then saves payment.Cursor.
		fmt.Printf("pay %s to %s for withdrawal %s\n", payment.Value, payment.Target, payment.WithdrawalHash)
	}
}
