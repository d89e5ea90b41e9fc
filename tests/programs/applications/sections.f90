! mpi_f08: array sections, a matched receive, a reduction and a window.
program sections
  use mpi_f08
  implicit none
  integer, parameter :: n = 300
  real(8), asynchronous :: field(n, n), edge(n), slot(1)
  real(8) :: total
  integer :: rank, ranks, left, right, i, j
  type(MPI_Datatype) :: row
  type(MPI_Request) :: request
  type(MPI_Message) :: message
  type(MPI_Win) :: window

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  field = reshape([((1d0 / (i + 3 * j + rank), i = 1, n), j = 1, n)], [n, n])

  call MPI_Sendrecv(field(n, :), n, MPI_REAL8, right, 1, edge, n, MPI_REAL8, left, 1, &
                    MPI_COMM_WORLD, MPI_STATUS_IGNORE)

  call MPI_Type_vector(n, 1, n, MPI_REAL8, row)
  call MPI_Type_commit(row)
  call MPI_Issend(edge, n, MPI_REAL8, right, 2, MPI_COMM_WORLD, request)
  call MPI_Mprobe(left, 2, MPI_COMM_WORLD, message, MPI_STATUS_IGNORE)
  call MPI_Mrecv(field, 1, row, message, MPI_STATUS_IGNORE)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call MPI_Allreduce(sum(field(1, :)), total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)

  call MPI_Win_create(slot, 8_MPI_ADDRESS_KIND, 8, MPI_INFO_NULL, MPI_COMM_WORLD, window)
  call MPI_Win_fence(0, window)
  call MPI_Put(edge, 1, MPI_REAL8, left, 0_MPI_ADDRESS_KIND, 1, MPI_REAL8, window)
  call MPI_Win_fence(0, window)
  call MPI_Win_free(window)

  print '(a, i0, 3es25.17)', 'rank ', rank, sum(field(1, :)), total, slot(1)
  call MPI_Finalize()
end program
