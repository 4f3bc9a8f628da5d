package measure

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// statBlockSize is the unit of syscall.Stat_t.Blocks.
const statBlockSize = 512

// ReadDiskBytes returns the space allocated to the files under directory. It skips files that disappear meanwhile.
func ReadDiskBytes(directory string) (total int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
		}
		return nil
	})
	return total
}

// ReadMetric returns one series of a Prometheus endpoint. The series is named as in the text format, with its labels.
func ReadMetric(ctx context.Context, url, series string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(body)) {
		if value, found := strings.CutPrefix(line, series+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s (status %s) has no series %s", url, response.Status, series)
}
