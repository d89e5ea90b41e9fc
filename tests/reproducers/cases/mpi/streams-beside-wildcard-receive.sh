# NO DRAIN: a rank takes the others' streams of 32 KiB messages in turn, and has an unrelated receive from any source open.
# Rule: its peak grows by under 256 MiB. Without that receive, as in a control run, it grows by 55 MiB.
build
"$FERRY" run --bind-to none --local 2 -n 4 ./program $(control && echo without) >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "rank 0 needs under 256 MiB more"
