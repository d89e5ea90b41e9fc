# A job that borrowed missed a hundred notices

**Symptom.** No node was empty in 30 s, and sound machines were released again.

**Cause.** [A slow key exchange](../key-exchange.md), [roll calls for each join](../joins-in-a-storm.md), and [a tree that fell apart](../tree-in-a-storm.md).

**Fix.** Those pages have the fixes.

**Cost.** A contact file may name a new machine 2 s late.

**Test.** `Tls.OffersTheCheapKeyExchangeFirst`, `TreeShape.FewNodesLoseTheirParent*`, `BorrowerTest.AllChangesThatComeDuringARoundShareTheNext`, and on idle cores `scale/hundred-notices-borrow-too-late`.

**Found by.** An independent tester (a model).
