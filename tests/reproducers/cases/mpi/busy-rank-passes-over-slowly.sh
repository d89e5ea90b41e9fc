# NO DRAIN: a rank that receives other messages meanwhile gets one that follows 400 MB of short ones.
# Rule: its receive names the sender, and the message comes within 45 s.
build
launch 2 -n 2 ./program 45
must_be_right "the summary came in time"
