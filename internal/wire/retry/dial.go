package retry

import (
	"context"
	"errors"
	"net"
	"time"
)

// DialInterval is the time between the short attempts that run beside a connection's first attempt.
const DialInterval = time.Second

// DialHedged returns the first result of one long attempt and a series of short ones. The long attempt succeeds on a
// slow path. A short one succeeds soon after a partition has ended, when TCP's retransmissions have backed off.
func DialHedged(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	hedge := Hedge[net.Conn]{
		TargetCount: 1, Delay: DialInterval, DelayFactor: 1,
		Attempt: func(ctx context.Context, number int) (net.Conn, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if number > 0 {
				time.AfterFunc(DialInterval, cancel) // A deadline would fail the socket before it sets ctx.Err.
			}
			connection, err := dial(ctx)
			if err != nil && ctx.Err() != nil {
				return nil, context.Canceled
			}
			return connection, err
		},
		IsFinal: func(err error) bool { return !errors.Is(err, context.Canceled) },
		Discard: func(connection net.Conn) { connection.Close() },
	}
	connection, errs := hedge.Run(ctx)
	return connection, errors.Join(errs...)
}
