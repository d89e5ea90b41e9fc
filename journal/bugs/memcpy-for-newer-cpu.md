# memcpy used AVX on a CPU that lacks it

**Symptom.** With `--common-cpu`, ranks that moved from a CPU with AVX2 to one without AVX died of SIGILL in `memmove`.

**Cause.** glibc chooses that function by the preference `AVX_Fast_Unaligned_Load`, which it sets before it applies ferry's masks of features.

**Fix.** The preference is masked too, if the common CPU lacks AVX.

**Cost.** Such jobs copy memory with SSE2.

**Test.** `test_a_rank_moves_from_a_cpu_with_avx2_to_one_without_avx`, in `make lab`.

**Found by.** The audit.
