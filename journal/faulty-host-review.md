# Review of the promise about one faulty host

This is a model's review, and is in progress.
