package devnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"time"
)

const (
	pollInterval = 10 * time.Millisecond
	logTailLines = 15
)

var readinessClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Second}

// CheckReadiness returns nil if the process's /readyz succeeds, and otherwise the cause.
func (p *Process) CheckReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MetricsAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz: %s", bytes.TrimSpace(body))
	}
	return err
}

// WaitUntilReady polls /readyz. It fails as soon as the process exits.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	for {
		err := p.CheckReadiness(context.WithoutCancel(ctx))
		if err == nil {
			return nil
		}
		select {
		case <-p.Exited():
			return p.DescribeExit()
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w: %w", p.Name, ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// DescribeExit returns an error with the exit status of the latest run and the end of the log.
func (p *Process) DescribeExit() error {
	status := cmp.Or(p.GetExitError(), errors.New("exit status 0"))
	return fmt.Errorf("%s exited (%w); %s ends with:\n%s", p.Name, status, p.LogPath, p.ReadLogTail())
}

// ReadLogTail returns the last lines of the log, or why it is unreadable.
func (p *Process) ReadLogTail() string {
	log, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := bytes.SplitAfter(bytes.TrimSpace(log), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-logTailLines):], nil))
}

// ListGenerations returns the names of a replica's generation directories. Installing a snapshot creates a new one.
func (p *Process) ListGenerations() []string {
	names, _ := fs.Glob(os.DirFS(p.GetDataDirectory()), "generation-*") // Only an invalid pattern is an error.
	return names
}
