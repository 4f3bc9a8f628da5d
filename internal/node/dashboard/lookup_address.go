package dashboard

import (
	"context"
	"net/http"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	addressPageSize = 10
	// paymentTimeout keeps the list of an address current while the bridges are silent. See freshness.js.
	paymentTimeout = 2 * time.Second
)

// listedWithdrawal is a row of an address's table.
type listedWithdrawal struct {
	Hash            protocol.Hash     `json:"withdrawalHash"`
	TransactionHash protocol.Hash     `json:"transactionHash"`
	BlockNumber     protocol.Uint64   `json:"blockNumber"`
	Target          protocol.Address  `json:"target"`
	Value           protocol.Amount   `json:"value"`
	Transfer        *opstack.Transfer `json:"transfer,omitempty"`
	// IsPaid is nil if no bridge has answered.
	IsPaid *bool `json:"paid"`
}

// newAddressHandler returns the handler of a page of the withdrawals from or to the path value "address", after the
// path value "cursor". It asks no bridge if paysOnL1 is set.
func newAddressHandler(rollupNodes, bridges *upstream, paysOnL1 bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		query := opstack.AddressQuery{Limit: addressPageSize}
		if query.Address.UnmarshalText([]byte(request.PathValue("address"))) != nil ||
			query.Cursor.UnmarshalText([]byte(request.PathValue("cursor"))) != nil {
			http.Error(writer, "expected an address and a hex quantity", http.StatusBadRequest)
			return
		}
		newLookupHandler("withdrawals", func(ctx context.Context, _ string) (any, error) {
			page, err := queryUpstream(ctx, rollupNodes, query.ReadPage)
			rows := make([]listedWithdrawal, len(page.Items))
			for index, included := range page.Items {
				withdrawal := &included.Withdrawal
				rows[index] = listedWithdrawal{
					Hash: withdrawal.Hash(), TransactionHash: included.TransactionHash,
					BlockNumber: included.BlockNumber, Target: withdrawal.Target, Value: withdrawal.Value,
					Transfer: withdrawal.DecodeTransfer(),
				}
			}
			if len(rows) > 0 && !paysOnL1 {
				markPaid(ctx, bridges, rows)
			}
			return protocol.Page[listedWithdrawal]{Items: rows, Next: page.Next}, err
		})(writer, request)
	}
}

func markPaid(ctx context.Context, bridges *upstream, rows []listedWithdrawal) {
	ctx, cancel := context.WithTimeout(ctx, paymentTimeout)
	defer cancel()
	hashes := make([]protocol.Hash, len(rows))
	for index := range rows {
		hashes[index] = rows[index].Hash
	}
	numbers, err := callUpstream[[]*protocol.Uint64](ctx, bridges, "bridge_getPayments", hashes)
	for index := 0; err == nil && index < min(len(rows), len(numbers)); index++ {
		rows[index].IsPaid = new(numbers[index] != nil)
	}
}
