package tasklog

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInboxConvertsTimesAndNamesTheSender(t *testing.T) {
	inbox := new(Inbox)
	server := httptest.NewServer(inbox.NewHandler())
	defer server.Close()
	start := time.Unix(100, 0).UTC()
	var cursor InboxCursor
	for _, worker := range []string{"first", "second"} {
		snapshot := Snapshot{Worker: worker, Time: start, Records: []Record{{Worker: "another", EndedAt: start}}}
		require.NoError(t, inbox.AddSnapshot(snapshot, time.Hour))
		fetched, err := FetchInbox(t.Context(), server.Listener.Addr().String(), cursor)
		require.NoError(t, err)
		require.Equal(t, []Record{{Worker: worker, EndedAt: start.Add(time.Hour)}}, fetched.Records)
		require.Equal(t, []Sample{{Worker: worker, Time: start.Add(time.Hour)}}, fetched.Samples)
		cursor = fetched.InboxCursor
	}
}

func TestInboxRefusesWhatItCouldNotBoundOrServe(t *testing.T) {
	for name, snapshot := range map[string]Snapshot{
		"long worker":  {Worker: strings.Repeat("a", maxWorkerSize+1)},
		"many records": {Records: make([]Record, MaxUploadedRecords+1)},
		"long kind":    {Records: []Record{{}, {Kind: strings.Repeat("a", maxLabelSize+1)}}},
		"year 10000":   {Records: []Record{{DataAt: time.Date(9999, 12, 31, 23, 30, 0, 0, time.UTC)}}},
	} {
		inbox := new(Inbox)
		require.Error(t, inbox.AddSnapshot(snapshot, time.Hour), name)
		require.Zero(t, inbox.GetSnapshot(InboxCursor{}).InboxCursor, name)
	}
}
