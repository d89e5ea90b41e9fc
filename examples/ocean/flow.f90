! The shallow-water equations on an Arakawa C grid, stepped forward-backward.
! u(i, j) is on the eastern face of cell (i, j), and v(i, j) on its northern face.
module flow
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use basin
  use tiles
  implicit none
  private
  public :: start_flow, read_flow, step_flow

  real(dp), parameter, public :: gravity = 9.81_dp
  real(dp), parameter :: density = 1025, coriolis = 1e-4_dp, drag = 2e-5_dp

  real(dp), allocatable, public, protected :: sea_level(:, :), u(:, :), v(:, :)

  ! What crossed each face in the last step, in metres of water column.
  real(dp), allocatable, public, protected :: eastward(:, :), northward(:, :)

contains

  ! The sea starts at rest, with a mound of water that spreads as a wave.
  subroutine start_flow()
    integer :: i, j
    call new_field(sea_level)
    call new_field(u)
    call new_field(v)
    call new_field(eastward)
    call new_field(northward)
    do concurrent(i=west - 1:east + 1, j=south - 1:north + 1)
      sea_level(i, j) = wet(i, j)*0.5_dp*exp(-50*((position(i) - 0.4)**2 + (position(j) - 0.7)**2))
    end do
  end subroutine

  subroutine read_flow(file)
    integer, intent(in) :: file
    read (file) sea_level, u, v
  end subroutine

  subroutine step_flow()
    call accelerate_eastward()
    call exchange_halos(1, u)
    call accelerate_northward()
    call exchange_halos(1, v)
    call move_water()
    call exchange_halos(1, sea_level)
  end subroutine

  subroutine accelerate_eastward()
    real(dp) :: turning, slope, wind
    integer :: i, j
    do concurrent(j=south:north, i=west:east)
      turning = coriolis*(v(i, j) + v(i + 1, j) + v(i, j - 1) + v(i + 1, j - 1))/4
      slope = (sea_level(i + 1, j) - sea_level(i, j))/cell_metres
      wind = wind_stress(j)/(density*column(i, j))
      u(i, j) = wet(i, j)*wet(i + 1, j) &
                *(u(i, j) + step_seconds*(turning - gravity*slope + wind - drag*u(i, j)))
    end do
  end subroutine

  subroutine accelerate_northward()
    real(dp) :: turning, slope
    integer :: i, j
    do concurrent(j=south:north, i=west:east)
      turning = -coriolis*(u(i, j) + u(i - 1, j) + u(i, j + 1) + u(i - 1, j + 1))/4
      slope = (sea_level(i, j + 1) - sea_level(i, j))/cell_metres
      v(i, j) = wet(i, j)*wet(i, j + 1) &
                *(v(i, j) + step_seconds*(turning - gravity*slope - drag*v(i, j)))
    end do
  end subroutine

  ! Water leaves a cell at that cell's height. The mean of both sides would feed grid-scale waves.
  subroutine move_water()
    real(dp), parameter :: scale = step_seconds/cell_metres
    integer :: i, j
    do concurrent(j=south - 1:north, i=west - 1:east)
      eastward(i, j) = scale*u(i, j)*merge(column(i, j), column(i + 1, j), u(i, j) > 0)
      northward(i, j) = scale*v(i, j)*merge(column(i, j), column(i, j + 1), v(i, j) > 0)
    end do
    do concurrent(j=south:north, i=west:east)
      sea_level(i, j) = sea_level(i, j) + (eastward(i - 1, j) - eastward(i, j)) &
                        + (northward(i, j - 1) - northward(i, j))
    end do
  end subroutine

  pure real(dp) function column(i, j)
    integer, intent(in) :: i, j
    column = depth(i, j) + sea_level(i, j)
  end function
end module
