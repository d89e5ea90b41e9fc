# On Slingshot no rank could have moved

**Symptom.** None was seen, since no such card has run. By the source of `cxi`, the endpoint would stay open, and the freeze would refuse the rank.

**Cause.** ferry closed the endpoint before the region that was bound to it, and ignored the result. The tests' provider demanded that same wrong order.

**Fix.** A bound region is closed first, and none is registered unless the provider needs that. A close that fails is reported.

**Cost.** None.

**Test.** The provider `strict` now aborts on the old order, so each drain in `test_fabric.py` shows it.

**Found by.** A reviewer (a model), who read libfabric's source.
