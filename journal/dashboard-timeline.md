# Timelines, the fleet and staleness on the dashboard

The page said "Live" while the rollup was dead, and a late epoch looked like any other. A review of the previous version also
found eleven defects in normal use. All figures are from headless Chromium on three cores of a machine with a load average of
40 to 85.

## Drawing 10,000 tasks on 1,000 machines

| option | verdict |
|---|---|
| an element for each task | Not built. The page copies and compares a view at every refresh, and 1,000 lanes are unreadable on a phone. |
| a canvas with a lane for each machine | Not built. It has the same 1,000 lanes, no text for a screen reader or a keyboard, and a copy of a canvas is blank. |
| sums, and single tasks in pages of 25 | Chosen. Three SVG paths show the tasks in each state over time. Rows show only the critical chain, the last proofs and the slowest machines. The page stays below 1,000 elements. |

A refresh reads only the phases, the proofs and the critical chain. The whole list, 250 bytes a task, is downloaded again only
if the number of tasks has changed, and at most every 5 s. If it takes over 700 ms, the view appears without it. The overview reads
the fleet without its machines, which would be 110 KB a second for each visitor.

`BenchmarkLoadTimeline` starts with a navigation, so it includes the page's 40 files. Its response is prepared, so it leaves out
the replica's analysis. The target was 1 s for 10,000 tasks.

| tasks | first run of 10: median, worst | final run of 20: median, worst |
|---|---|---|
| 10,000 | 425 ms, 582 ms | 324 ms, 523 ms |
| 50,000 | 602 ms, 741 ms | 548 ms, 669 ms |

## Staleness on a slow link

Data counted as stale 3 s after its load had started. An unpaid withdrawal took eight requests in turn, and its age peaks at two
loads. So it was marked part of the time at 200 ms of latency, and always at 560 ms.

| option | verdict |
|---|---|
| count from the end of the load | Rejected: after a stall of 14 s, an answer with parts from before the stall would look current. |
| add the duration of the last load | Rejected: a frozen bridge makes a load take 4 s, and would extend the limit on a fast link too. |
| one JSON-RPC batch for each step | Rejected: a batch waits for its slowest call, and `getRoot` blocks while a certificate is missing. |
| fewer requests in turn | Done: the page remembers which transaction a hash led to, and asks the bridge and the arbiter at once. That leaves four, which at 560 ms still exceed 3 s for two loads. |
| add 14 round trips, measured with `getStatus` | Done. The minimum of the last three samples counts, so one stall changes nothing, and a fast link keeps its 3 s. |

The first test raised the latency of an open page from 0 to 560 ms, and failed with the fix too. The minimum lags by three polls,
so a link that suddenly slows can still be marked for a few seconds. That is true to the data's age, and was left. The test now
opens the page on the slow link, and fails on the old files at both latencies.

A hidden tab polls nothing, so on return its data was old, which the page reported as "Unreachable". Resetting the age would have
shown old data as live. A third state, "Updating", lasts until the first answer or the usual limit. It is triggered by a gap in
the page's own timer, which also covers a device that slept.

## Abbreviations

The API has no index by prefix, and the rollup's transactions can't be scanned. So the page remembers the last 10,000 values
that it has abbreviated. An abbreviation has 40 bits, and an attacker can generate an address with the same one, so a search
lists every match with a warning.

## What the screenshots of devnets showed

The tests passed with each of these defects.

- A right-to-left override in a worker's name reversed the rest of the sentence about the cause. Control characters are now replaced.
- The fleet's headline read "0 of 5 slots computing" while all five were busy on shared cores.
- "+4.0s 4.2s" did not say which number was the delay.
- On a phone, the axis's end stood below the heading "Ended", and looked like its value.
- The claim tree kept the height of its largest dispute forever, which left a blank half screen above the new panels.
- The Close button scrolled out of a long timeline.

Reading the notices for private addresses found one: "Root not certified" quoted the error of the voter's rollup node, with its
URL. The page omits it now. `arbiter_getStatus` still returns it, because `arbiter status` shows it to operators.
