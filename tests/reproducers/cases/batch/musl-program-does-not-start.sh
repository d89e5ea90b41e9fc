# NO DRAIN: a script starts a program that is linked with musl, as all of an Alpine image are.
# Rule: the job completes with the same output as under sbatch, which is the control run.
# Cause: libferry-script.so in LD_PRELOAD imports __snprintf_chk, which musl lacks, and its loader ends the program.
need musl-gcc
. "$CASES/site.inc"
