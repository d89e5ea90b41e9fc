# Under a low `ulimit -f`, two ranks of one node hung

**Symptom.** With `ulimit -f 100` a job never got through its first message, and said nothing.

**Cause.** The limit also holds for the 516 KiB of a link's shared memory. The link could not be made, and was dialled again for ever.

**Fix.** Under such a limit a link gets small rings. Below 48 KiB the rank stops with an error that names the limit.

**Cost.** Under a limit below 768 KiB, links within a node have rings of 16 KiB.

**Test.** `security/ring-beyond-file-limit`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
