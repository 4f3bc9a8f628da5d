# A stalled disk blocked the monitor's pause

A model that tried public bug reports of similar systems found it.

**Symptom.** The monitor logged a wrong root, but paused only when its disk recovered.

**Cause.** It saved the claim under the mutex that the pause needs.

**Fix.** A check of its own saves the claim, outside the mutex.

**Test.** `TestWrongRootIsVisibleWhileItsSaveStalls`.

**Cost.** A monitor that crashes before the save must find the root again.
