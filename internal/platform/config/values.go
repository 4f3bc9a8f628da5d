package config

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"arbiter/protocol"
)

// Path is a file system path. In a configuration file, a relative path starts at that file's directory.
type Path string

const hoursPerDay = 24

var daysPattern = regexp.MustCompile(`^([0-9.]+)d(.*)$`)

// Duration is a time.Duration that is written with a unit, such as "250ms", "1h30m" or "7d".
type Duration time.Duration

// NewDurationFromMs converts a number of milliseconds.
func NewDurationFromMs(milliseconds protocol.Uint64) Duration {
	return Duration(time.Duration(milliseconds) * time.Millisecond)
}

// ToMs returns the whole milliseconds.
func (d Duration) ToMs() protocol.Uint64 { return protocol.Uint64(time.Duration(d).Milliseconds()) }

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, isValid := parseDuration(strings.TrimSpace(string(text)))
	if !isValid {
		const expected = `a non-negative number and a unit (ms, s, m, h or d), such as "1h30m"`
		return fmt.Errorf("duration %q: expected %s", text, expected)
	}
	*d = Duration(value)
	return nil
}

// parseDuration extends time.ParseDuration by a leading count of 24-hour days. It refuses a negative duration.
func parseDuration(text string) (value time.Duration, isValid bool) {
	dayCount := "0"
	if match := daysPattern.FindStringSubmatch(text); match != nil {
		dayCount = match[1]
		text = cmp.Or(match[2], "0s")
	}
	hourPerDay, daysError := time.ParseDuration(dayCount + "h")
	rest, err := time.ParseDuration(text)
	if daysError != nil || err != nil || rest < 0 || hourPerDay > (math.MaxInt64-rest)/hoursPerDay {
		return 0, false
	}
	return hourPerDay*hoursPerDay + rest, true
}

// Amount is a protocol.Amount that is written with a unit, such as "1.5 ETH".
type Amount protocol.Amount

func (a Amount) String() string { return protocol.Amount(a).String() }

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	value, err := protocol.ParseAmount(strings.Join(strings.Fields(string(text)), " "))
	*a = Amount(value)
	return err
}
