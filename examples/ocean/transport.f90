! Tracers, such as salt or nutrients, carried by the flow with an upwind scheme that conserves them.
module transport
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use basin
  use flow
  use settings
  use tiles
  implicit none
  private
  public :: start_tracers, read_tracers, step_tracers

  integer, parameter :: tracers_per_message = 16

  real(dp), allocatable, public, protected :: tracers(:, :, :)

  ! The shares of a cell's water that came from each side in this step.
  real(dp), allocatable, dimension(:, :) :: from_west, from_east, from_south, from_north
  real(dp), allocatable :: before(:, :)

contains

  subroutine start_tracers()
    real(dp) :: along_x(west - 1:east + 1)
    integer :: i, j, k
    call new_field(from_west)
    call new_field(from_east)
    call new_field(from_south)
    call new_field(from_north)
    call new_field(before)
    allocate (tracers(west - 1:east + 1, south - 1:north + 1, tracer_count))
    do k = 1, tracer_count
      along_x = [(sin(k + (2 + mod(k, 5))*pi*position(i)), i=west - 1, east + 1)]
      do j = south - 1, north + 1
        tracers(:, j, k) = wet(:, j)*(2 + along_x*cos(k + (1 + mod(k, 3))*pi*position(j)))
      end do
    end do
  end subroutine

  subroutine read_tracers(file)
    integer, intent(in) :: file
    read (file) tracers
  end subroutine

  subroutine step_tracers()
    integer :: first, last, k
    call find_inflows()
    do first = 1, tracer_count, tracers_per_message
      last = min(first + tracers_per_message - 1, tracer_count)
      do k = first, last
        call mix_inflows(tracers(:, :, k))
      end do
      call exchange_halos(last - first + 1, tracers(:, :, first:last))
    end do
  end subroutine

  subroutine find_inflows()
    real(dp) :: per_metre
    integer :: i, j
    do concurrent(j=south:north, i=west:east)
      per_metre = 1/(depth(i, j) + sea_level(i, j))
      from_west(i, j) = per_metre*max(eastward(i - 1, j), 0.0_dp)
      from_east(i, j) = per_metre*max(-eastward(i, j), 0.0_dp)
      from_south(i, j) = per_metre*max(northward(i, j - 1), 0.0_dp)
      from_north(i, j) = per_metre*max(-northward(i, j), 0.0_dp)
    end do
  end subroutine

  subroutine mix_inflows(tracer)
    real(dp), intent(inout) :: tracer(west - 1:east + 1, south - 1:north + 1)
    integer :: i, j
    before(:, :) = tracer
    do concurrent(j=south:north, i=west:east)
      tracer(i, j) = before(i, j) + from_west(i, j)*(before(i - 1, j) - before(i, j)) &
                     + from_east(i, j)*(before(i + 1, j) - before(i, j)) &
                     + from_south(i, j)*(before(i, j - 1) - before(i, j)) &
                     + from_north(i, j)*(before(i, j + 1) - before(i, j))
    end do
  end subroutine
end module
