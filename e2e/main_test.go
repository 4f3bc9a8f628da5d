// Package e2e tests the arbiter binary, with every service in its own process.
package e2e

import (
	"testing"

	"arbiter/internal/ops/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }
