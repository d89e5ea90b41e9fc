! With -fopenmp its 64 MB are on the stack, before MPI starts.
program model
  use mpi
  integer :: error
  real :: field(4000, 4000)
  call mpi_init(error)
  call random_number(field)
  if (sum(field) > 0) print '(a)', 'done'
  call mpi_finalize(error)
end program
