# A program built with AddressSanitizer did not start

**Symptom.** It ended with "ASan runtime does not come first in initial library list".

**Cause.** ferry's library is preloaded.

**Fix.** The library defines `__asan_default_options`, which turns that check off, so no wrapper script can lose the setting.

**Cost.** A program that defines this function itself must add `verify_asan_link_order=0`.

**Test.** `process/address-sanitizer`.

**Found by.** The reviews of 0432b01.
