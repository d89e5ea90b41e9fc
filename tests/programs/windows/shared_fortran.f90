! A node's shared array, through mpi_f08 and through the older bindings.
program shared_fortran
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  type(MPI_Comm) :: node
  type(MPI_Win) :: window
  type(c_ptr) :: base
  integer :: rank, local, locals, unit, i
  integer(MPI_ADDRESS_KIND) :: bytes, flavor
  integer, pointer :: table(:)
  logical :: is_set

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node)
  call MPI_Comm_rank(node, local)
  call MPI_Comm_size(node, locals)
  call MPI_Win_allocate_shared(4_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, node, base, window)
  call MPI_Win_shared_query(window, 0, bytes, unit, base)
  call MPI_Win_get_attr(window, MPI_WIN_CREATE_FLAVOR, flavor, is_set)
  if (bytes /= 4 .or. unit /= 4 .or. flavor /= MPI_WIN_FLAVOR_SHARED) error stop "wrong window"
  call c_f_pointer(base, table, [locals])
  table(local + 1) = 10 * local
  call MPI_Win_fence(0, window)
  if (any(table /= [(10 * i, i = 0, locals - 1)])) error stop "wrong table"
  call MPI_Win_free(window)
  call with_older_bindings(local, locals)
  if (rank == 0) print '(i0, a)', locals, " share"
  call MPI_Finalize()
end program

subroutine with_older_bindings(local, locals)
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  integer, intent(in) :: local, locals
  integer :: node, window, unit, error
  integer(MPI_ADDRESS_KIND) :: bytes, base
  integer, pointer :: table(:)

  call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node, error)
  call MPI_Win_allocate_shared(4_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, node, base, window, error)
  call MPI_Win_shared_query(window, 0, bytes, unit, base, error)
  call c_f_pointer(transfer(base, c_null_ptr), table, [locals])
  table(local + 1) = 1
  call MPI_Win_fence(0, window, error)
  if (sum(table) /= locals) error stop "wrong table in the older bindings"
  call MPI_Win_free(window, error)
end subroutine
