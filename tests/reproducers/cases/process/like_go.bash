# like_go OUTPUT [OPTION...]: builds like_go.c, which stands in for what Go builds.
like_go() { cc -O2 -o "$@" "$CASES/like_go.c" || fail "set-up: the case's program does not build"; }
