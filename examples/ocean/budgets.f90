! What the model knows about the whole sea: conserved amounts, energy, and a digest of every bit.
module budgets
  use, intrinsic :: iso_fortran_env, only: dp => real64, int64
  use mpi_f08
  use basin
  use flow
  use settings
  use tiles
  use transport
  implicit none
  private
  public :: check_conservation, mean_energy, digest

  real(dp), parameter :: tolerance = 1e-11_dp
  real(dp), allocatable :: previous_amounts(:)

contains

  ! Compares with the previous check, so that rounding cannot add up over days.
  subroutine check_conservation()
    real(dp) :: amounts(0:tracer_count)
    real(dp), allocatable :: water(:, :)
    integer :: k
    allocate (water, source=own(wet)*(own(depth) + own(sea_level)))
    amounts(0) = sum(water)
    do k = 1, tracer_count
      amounts(k) = sum(water*tracers(west:east, south:north, k))
    end do
    call MPI_Allreduce(MPI_IN_PLACE, amounts, size(amounts), MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    if (allocated(previous_amounts)) then
      if (.not. all(abs(amounts/previous_amounts - 1) < tolerance)) then
        call fail('water or a tracer was not conserved')
      end if
    end if
    previous_amounts = amounts
  end subroutine

  ! For each square metre and unit of density. Its last bits depend on the order of the reduction.
  real(dp) function mean_energy() result(energy)
    energy = sum(own(depth)*(own(u)**2 + own(v)**2) + gravity*own(sea_level)**2)/2
    call MPI_Allreduce(MPI_IN_PLACE, energy, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    energy = energy/real(grid_cells, dp)**2
  end function

  ! The same for any number of ranks.
  integer(int64) function digest() result(hash)
    integer :: k
    hash = ieor(hash_of(sea_level, -2), ieor(hash_of(u, -1), hash_of(v, 0)))
    do k = 1, tracer_count
      hash = ieor(hash, hash_of(tracers(:, :, k), k))
    end do
    call MPI_Allreduce(MPI_IN_PLACE, hash, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD)
  end function

  pure integer(int64) function hash_of(field, number) result(hash)
    real(dp), intent(in) :: field(west - 1:, south - 1:)
    integer, intent(in) :: number
    integer(int64) :: place
    integer :: i, j
    hash = 0
    do j = south, north
      do i = west, east
        place = (int(number, int64)*grid_cells + j)*grid_cells + i
        hash = ieor(hash, scrambled(scrambled(place) + transfer(field(i, j), hash)))
      end do
    end do
  end function

  pure integer(int64) function scrambled(bits)
    integer(int64), intent(in) :: bits
    scrambled = ieor(bits, shiftr(bits, 32))*6364136223846793005_int64
    scrambled = ieor(scrambled, shiftr(scrambled, 29))
  end function

  ! A field without its halo.
  pure function own(field)
    real(dp), intent(in) :: field(west - 1:, south - 1:)
    real(dp) :: own(west:east, south:north)
    own = field(west:east, south:north)
  end function
end module
