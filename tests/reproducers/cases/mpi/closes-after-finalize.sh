# MUST MOVE: after MPI_Finalize, four ranks close all descriptors by close, close_range or closefrom, and open others.
build
(until [[ -d closed0 && -d closed1 && -d closed2 && -d closed3 ]]; do sleep 0.05; done; touch ready) &
start -n 4 ./program
drain 0
finish
must_move "rank "{0..3}": right"
