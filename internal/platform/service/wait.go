package service

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// permanentError marks an error that another attempt cannot change.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent wraps a non-nil error, so that WaitUntil returns it without another attempt.
func MarkPermanent(err error) error { return permanentError{err} }

// WaitUntil calls check at once, and then after each interval, until it returns nil or an error from MarkPermanent.
// If ctx ends first, the result wraps both its cause and the last error of check.
func WaitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if !Sleep(ctx, interval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}
