# NO DRAIN: a rank that receives other messages meanwhile gets one that follows 400 MB of short ones.
# Rule: its receive is from any source, and the message comes within 10 s.
build busy-rank-passes-over-slowly.c
launch 2 -n 2 ./program 10 any
must_be_right "the summary came in time"
