# A provider kept a socket for every peer

**Symptom.** On `tcp;ofi_rxm`, a rank that talked to all others in turn could no longer open a file.

**Cause.** No name is removed from the provider's table, so it keeps its connection when the link closes.

**Fix.** With that provider the table holds an eighth of the limit on descriptors, and further peers take TCP.

**Cost.** Names of peers that have moved count too, until the rank itself moves.

**Test.** `messages/fabric-uses-up-descriptors`.

**Found by.** An independent tester (a model).
