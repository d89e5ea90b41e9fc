# A settled store of 0.2.0 bars its holder

**Symptom.** A job of 0.2.0 has ended while its first node was off. After the upgrade, a job on the spare is refused until one `ferry recover`, though the spare has the newest files.

**Cause.** Since 63684cd5 [the holder is barred too](reruns-after-upgrade.md), and a record of 0.2.0 does not say that a store is settled.

**Fix.** None yet, and none was built. The commit stays, since it ends a wrong answer.

**Test.** `returns/old-settled-store-bars-its-holder`, which needs `OLD_FERRY` and is expected to fail.

**Found by.** An independent tester (a model).
