# The messenger was shown as the recipient

A model that tested the dashboard in a browser found it.

**Symptom.** The page named the L1 messenger for `sendMessage`, and `withdrawal status` printed 0 ETH for a token.

**Cause.** The page decoded only the standard bridge's messages, and the command none.

**Fix.** Both decode `relayMessage`. The command's JSON has a new `transfer` field.

**Test.** `TestMessengerTransferShowsItsRecipient` and `TestDecodeTransferFindsTheRecipientAndTheToken`.

**Cost.** None.
