# A link that lost jumbo frames alternated between working and failing

**Found.** A model that tested the padded pings found it. With an MTU of 9,001 and a loss of all packets over 8,500 bytes, each
peer connection worked for 2 s and was then replaced. The window ran in those intervals, and a wrong root resolved in three of
three runs with 1,800 segments. It was a regression of [path-mtu-window](path-mtu-window.md).

**Cause.** Go's TLS starts a connection with small records, so the first ping's padding filled no jumbo frame.

**Fix.** Peer connections send full records from the start. A ping that fails before its connection exists no longer uses up the
large padding; that part has no test.

**Test.** `TestFirstPingOfAConnectionFillsAJumboFrame`. The original case then passed three of three runs, and its control.

**Cost.** A receiver decrypts the first 128 KB of a connection in larger records. That was not measured.
