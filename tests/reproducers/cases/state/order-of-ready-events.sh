# MUST NOT HARM: a rank has made eight of its own pipes ready in a fixed order, and asks epoll only after the move.
# Rule: the drain is refused, or the events come in that order.
build
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}" gets 52706143"
