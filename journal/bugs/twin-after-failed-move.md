# A move that had failed with a twin was tried again with one

**Symptom.** The destination fell silent during a replay, and the next attempt, on another node, took a snapshot and started a twin again.
[The manual](../../docs/internals/replay.md) promises that it has none. The recorder's scenario `retries` found it (P37).

**Cause.** The drain noted the twin only for failures that it retries on the same node.

**Fix.** It notes the twin for every failure.

**Cost.** Such a second attempt freezes the rank for longer.

**Test.** `Drain.StartsNoTwinElsewhereAfterAMoveWithATwinHasFailed`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
