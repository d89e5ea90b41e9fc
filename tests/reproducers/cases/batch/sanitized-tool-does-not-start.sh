# NO DRAIN: a script starts a tool that is built with AddressSanitizer and has its own __asan_default_options().
# Rule: the job completes with the same output as under sbatch, which is the control run.
# Cause: the tool's function hides that of libferry-script.so, which is ahead of the sanitizer's library.
. "$CASES/site.inc"
