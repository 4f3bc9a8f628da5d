# Drawing a flooded claim tree

An attacker chooses the size of the pending tree, and operators open the dashboard when it is largest.

## Options

Measured in headless Chromium against one in-process replica, with 20,000 wrong claims in epoch 1, 200 pending epochs
and six branches of full depth. The 8 cores were shared with other work (load average about 50), so compare the rows and
not the absolute times.

| option | requests | bytes | time per refresh |
|---|---|---|---|
| page through `arbiter_getClaims` (download only, no drawing) | 22 | 8.0 MB | 641-690 ms in 3 runs |
| `arbiter_getEpochs`: a count and the four oldest claims per epoch | 4 | 354 KB | 37-69 ms in 8 medians of 9, plus 8-25 ms to draw |

The dashboard uses the second. Its cost is capped by 200 epochs of four claims each. The page
had 490 elements, and a reload showed the tree after 551-740 ms. The lists are read again only if the event count has
changed.

With 20,000 claims and a single chain of 200 epochs, at load average 12, the queries took 22-25 ms and drawing 9 ms
(`go test ./internal/dashboard -run LargeTree -count 3 -v` at commit 41e9406).

The price is that an attacker who proposes first can push the correct claim into the "+N more" node. That node lists
the children of one parent, because the API has no query for the claims of an epoch. A subscription to events was not
built: it would send every proposal of a flood to every open page.

## What the screenshots showed

The browser tests passed with each of these defects.

- The overview dimmed every epoch outside the viewport, so a dispute at epoch 150 was nearly invisible.
- After a loss of quorum, the answer "Final" was replaced by an error.
- Unreachable replicas showed applied index 0, which looks like a wiped disk.
- A page opened during an outage had empty panels with no explanation.
- At 320 px a claim's countdown was cut off by its backer count.

## One search field

A withdrawal's state needs the rollup and the bridge. Calling them from the page was rejected without being built: a page
served over TLS can't call their plain HTTP ports, and a rollup URL can hold an API key. The replica relays five fixed
read methods instead.

An index of payouts by address would have changed the replicated state for one view. The page reads a bounded part of
each list instead, and caches the pages, which never change.

Staleness was first tied to request timeouts, so a paused replica looked live until a request failed. It now depends only
on the age of the data, which let the timeout grow from 5 s to 15 s for slow replicas.
