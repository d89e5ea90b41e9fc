# NO DRAIN: a rank with more senders than it has links holds them back all the same.
# Rule: rank 0 has 8 links for 23 senders of short messages, and its peak grows by under 256 MiB.
build
launch 2 -n 24 ./program
must_be_right "rank 0 needs under 256 MiB more"
