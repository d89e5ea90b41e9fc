! The geography, in SI units: a shelf with a ragged western coast and an island, under a steady
! wind. Its outermost cells are land, so no water leaves it.
module basin
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use settings
  use tiles
  implicit none
  private
  public :: shape_basin, position, new_field

  real(dp), parameter, public :: pi = acos(-1.0_dp)
  real(dp), parameter, public :: cell_metres = 1000, step_seconds = 20

  ! `wet` is the land mask: 1 at sea and 0 on land.
  real(dp), allocatable, public, protected :: wet(:, :), depth(:, :), wind_stress(:)

contains

  subroutine shape_basin()
    integer :: i, j
    call new_field(wet)
    call new_field(depth)
    allocate (wind_stress(south:north))
    do concurrent(i=west - 1:east + 1, j=south - 1:north + 1)
      if (is_sea(i, j)) wet(i, j) = 1
      depth(i, j) = 20 + 30*position(i)
    end do
    wind_stress(:) = [(-0.1_dp*cos(pi*position(j)), j=south, north)]
  end subroutine

  pure logical function is_sea(i, j)
    integer, intent(in) :: i, j
    real(dp) :: x, y
    x = position(i)
    y = position(j)
    is_sea = min(i, j) > 1 .and. max(i, j) < grid_cells &
             .and. x > 0.05_dp + 0.03_dp*sin(5*pi*y) + 0.01_dp*sin(17*pi*y) &
             .and. hypot(x - 0.6_dp, y - 0.35_dp) > 0.07_dp
  end function

  ! How far across the sea a cell lies, from 0 to 1.
  pure real(dp) function position(cell)
    integer, intent(in) :: cell
    position = (cell - 0.5_dp)/grid_cells
  end function

  subroutine new_field(field)
    real(dp), allocatable, intent(out) :: field(:, :)
    allocate (field(west - 1:east + 1, south - 1:north + 1), source=0.0_dp)
  end subroutine
end module
