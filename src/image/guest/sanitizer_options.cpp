// AddressSanitizer ends a program in which any library comes before its own. This one passes each
// call on, so the sanitizer still sees them all.
#pragma GCC visibility push(default)

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __asan_default_options() {
  return "verify_asan_link_order=0";
}

#pragma GCC visibility pop
