# NO DRAIN: a program that asks whether its MPI has a call (by a weak symbol or dlsym) gets the library's answer.
# Rule: as under mpirun, the program takes its fallback.
build
launch 2 -n 2 ./program
must_be_right "done" "done"
