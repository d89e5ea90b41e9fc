# NO DRAIN: a wrapper removes OMPI_COMM_WORLD_RANK, so that a library does not act on it, and then runs the program.
# Rule: the ranks form one job, as under mpirun, which needs no such variable.
need_mpi4py
launch 2 -n 2 env -u OMPI_COMM_WORLD_RANK /usr/bin/python3 -c 'from mpi4py import MPI; print(f"{MPI.COMM_WORLD.size}\n", end="")'
must_be_right 2 2
