# NO DRAIN: a faulty program's message arrives after its receiver has freed that communicator and made another.
# Rule: it does not turn up in the new one. A control run sends none.
build
launch 1 -n 3 ./program $(control && echo none)
must_be_right "no message"
