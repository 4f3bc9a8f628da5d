# The last payment through a portal

With a portal, an epoch's timeline ended with the hold. A finalizer could be dead for a week while every epoch was "on time".

## Who knows the last payment

| option | verdict |
|---|---|
| The replica scans the portal's logs | They show what was paid, but not what is missing. The replica would also need each epoch's withdrawals, and each finalizer's `min_value` and tokens |
| The replica reads the finalizer's metrics | That port is on the loopback interface, because it also serves profiles |
| **The finalizer reports its last paid epoch on a port of its own** | Chosen. It derives the number from the queue that it already has, and the replica polls it as it does a bridge. No stored format changes |

A payment that fails counts as done. Any user can start one that fails forever, and it would keep all later epochs open. A failed proof does
count as open, because its cause is a rollup node.

## What is a delay

A bridge's payment is late if it takes much longer than usual. That rule fails here. With a delay of seven days, none of the last 100 epochs
has been paid, so nothing is usual. With a short delay, epochs without withdrawals make the median 0, and every other epoch would be late.
So only outages count: no finalizer answers, none is ready, or the portal is paused. A finalizer that makes no progress is not ready after
its `stall_timeout`.

The portal's delay starts with a withdrawal's proof. A finalizer that is down for an hour when the root arrives delays the payment by an hour,
a week later, when it has long been back. Charging the payment with every outage during the hold would blame a harmless restart. So an
outage counts where it overlaps the payment, either as it is or moved forward by one hold.

## Costs

- With a finalizer, an epoch is complete only once it is paid. Its trace and its sample of `arbiter_timeline_delay_seconds` come that much
  later. The histograms of the phases do not wait. Closing the record at the root's delivery and opening it again for the payment was
  considered: it would count the epoch twice.
- A replica keeps 512 resolved epochs open. One that leaves them during its hold is completed without a payment. With seven days, that affects
  chains whose epochs are shorter than 20 minutes.
- A mass exit that takes hours at the gas budget is no delay.

`TestTimelineBlamesAStuckFinalizer` starts the finalizer late. In its first run the command and the page gave all 10.9 s of the delay to it.
