# MUST MOVE: after MPI_Finalize, a rank that has used up its descriptors calls closefrom.
build
start -n 2 ./program
drain 1
finish
must_move done done
