! Enters each collective through mpi_f08 at rank 0 and through the older module at rank 1. The other
! ranks run `manners beside-fortran`.
subroutine by_f08(total)
  use mpi_f08
  double precision :: total
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
  call MPI_Bcast(total, 1, MPI_DOUBLE_PRECISION, 1, MPI_COMM_WORLD)
  call MPI_Barrier(MPI_COMM_WORLD)
end subroutine

program bindings
  use mpi
  double precision :: total
  integer :: rank, ranks, turn, error
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  do turn = 1, 500
    total = turn
    if (rank == 0) then
      call by_f08(total)
    else
      call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
      call MPI_Bcast(total, 1, MPI_DOUBLE_PRECISION, 1, MPI_COMM_WORLD, error)
      call MPI_Barrier(MPI_COMM_WORLD, error)
    end if
    if (nint(total) /= turn * ranks) error stop "a wrong sum"
  end do
  if (rank == 0) print "(a)", "ok"
  call MPI_Finalize(error)
end program
