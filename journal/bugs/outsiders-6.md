# outsiders-6: `withdrawal` commands chose at random between a working and a cut-off bridge

**Found by** a model that tested the outsiders' commands. Beside an uncertified root, about half of the status queries gave `outage`.

**Cause.** A bridge that only lacks a later root ranked like any other unready bridge, so the first answer won.

**Fix.** It ranks as ready.

**Test.** `TestBridgeThatOnlyLacksALaterRootPrecedesAnUnreadyOne`.
