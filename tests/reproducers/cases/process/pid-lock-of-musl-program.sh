# NO DRAIN: as pid-lock-of-static-program, with a static program whose C library is musl.
COMPILER=musl-gcc
. "$CASES/pid-lock-of-static-program.sh"
