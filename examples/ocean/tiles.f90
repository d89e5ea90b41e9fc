! The sea is cut into one rectangular tile for each rank, with a halo one cell wide.
! Fields are indexed by their place in the whole sea, as (west - 1:east + 1, south - 1:north + 1).
module tiles
  use, intrinsic :: iso_fortran_env, only: dp => real64, error_unit
  use mpi_f08
  use settings
  implicit none
  private
  public :: lay_tiles, exchange_halos, fail

  integer, public, protected :: rank, west, east, south, north
  integer :: west_rank, east_rank, south_rank, north_rank

contains

  subroutine lay_tiles()
    type(MPI_Comm) :: layout
    integer :: ranks, counts(2), place(2)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    counts = 0
    call MPI_Dims_create(ranks, 2, counts)
    if (counts(1) > grid_cells) call fail('more tiles than cells along a side; raise --grid')
    call MPI_Cart_create(MPI_COMM_WORLD, 2, counts, [.false., .false.], .false., layout)
    call MPI_Cart_coords(layout, rank, 2, place)
    call MPI_Cart_shift(layout, 0, 1, west_rank, east_rank)
    call MPI_Cart_shift(layout, 1, 1, south_rank, north_rank)
    call MPI_Comm_free(layout)
    west = place(1)*grid_cells/counts(1) + 1
    east = (place(1) + 1)*grid_cells/counts(1)
    south = place(2)*grid_cells/counts(2) + 1
    north = (place(2) + 1)*grid_cells/counts(2)
  end subroutine

  ! East-west comes first, so that north-south carries the corners along.
  subroutine exchange_halos(count, fields)
    integer, intent(in) :: count
    real(dp), intent(inout) :: fields(west - 1:east + 1, south - 1:north + 1, count)
    call swap(west_rank, fields(west, :, :), fields(west - 1, :, :), &
              east_rank, fields(east, :, :), fields(east + 1, :, :))
    call swap(south_rank, fields(:, south, :), fields(:, south - 1, :), &
              north_rank, fields(:, north, :), fields(:, north + 1, :))
  end subroutine

  subroutine swap(low_rank, low_edge, low_halo, high_rank, high_edge, high_halo)
    integer, intent(in) :: low_rank, high_rank
    real(dp), intent(in) :: low_edge(:, :), high_edge(:, :)
    real(dp), intent(inout) :: low_halo(:, :), high_halo(:, :)
    real(dp), allocatable, asynchronous, dimension(:, :) :: to_low, to_high, from_low, from_high
    type(MPI_Request) :: requests(4)
    integer :: n
    n = size(low_edge)
    allocate (to_low, source=low_edge)
    allocate (to_high, source=high_edge)
    allocate (from_low, from_high, mold=low_edge)
    call MPI_Irecv(from_low, n, MPI_REAL8, low_rank, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(from_high, n, MPI_REAL8, high_rank, 0, MPI_COMM_WORLD, requests(2))
    call MPI_Isend(to_low, n, MPI_REAL8, low_rank, 0, MPI_COMM_WORLD, requests(3))
    call MPI_Isend(to_high, n, MPI_REAL8, high_rank, 0, MPI_COMM_WORLD, requests(4))
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE)
    if (low_rank /= MPI_PROC_NULL) low_halo = from_low
    if (high_rank /= MPI_PROC_NULL) high_halo = from_high
  end subroutine

  subroutine fail(complaint)
    character(*), intent(in) :: complaint
    write (error_unit, '(a, i0, 2a)') 'ocean: rank ', rank, ': ', complaint
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine
end module
