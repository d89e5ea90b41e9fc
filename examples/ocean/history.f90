! Coarse maps of sea level and the first tracer, in a NetCDF-4 file that rank 0 keeps open.
module history
  use, intrinsic :: iso_fortran_env, only: dp => real64
  use mpi_f08
  use netcdf
  use basin
  use flow
  use settings
  use tiles
  use transport
  implicit none
  private
  public :: open_history, write_history, close_history

  integer, parameter :: most_map_cells = 64
  integer :: stride, map_cells, records = 0
  integer :: file, time_id, sea_level_id, tracer_id

contains

  subroutine open_history()
    integer :: axes(3)
    stride = (grid_cells - 1)/most_map_cells + 1
    map_cells = grid_cells/stride
    if (rank /= 0) return
    call must(nf90_create(history_file, nf90_netcdf4, file))
    call must(nf90_def_dim(file, 'x', map_cells, axes(1)))
    call must(nf90_def_dim(file, 'y', map_cells, axes(2)))
    call must(nf90_def_dim(file, 'time', nf90_unlimited, axes(3)))
    time_id = new_variable('time', 's', axes(3:))
    sea_level_id = new_variable('sea_level', 'm', axes)
    tracer_id = new_variable('tracer', '1', axes)
    call must(nf90_enddef(file))
  end subroutine

  integer function new_variable(name, units, axes) result(id)
    character(*), intent(in) :: name, units
    integer, intent(in) :: axes(:)
    call must(nf90_def_var(file, name, nf90_double, axes, id))
    call must(nf90_put_att(file, id, 'units', units))
  end function

  subroutine write_history(step)
    integer, intent(in) :: step
    records = records + 1
    call write_map(sea_level_id, sea_level)
    call write_map(tracer_id, tracers(:, :, 1))
    if (rank /= 0) return
    call must(nf90_put_var(file, time_id, step*step_seconds, start=[records]))
    call must(nf90_sync(file))
  end subroutine

  ! Each point of the map is one rank's, so a sum puts it together exactly.
  subroutine write_map(id, field)
    integer, intent(in) :: id
    real(dp), intent(in) :: field(west - 1:, south - 1:)
    real(dp), dimension(map_cells, map_cells) :: part, map
    integer :: i, j
    part = 0
    do concurrent(j=(south - 1)/stride + 1:north/stride, i=(west - 1)/stride + 1:east/stride)
      part(i, j) = field(i*stride, j*stride)
    end do
    call MPI_Reduce(part, map, size(map), MPI_REAL8, MPI_SUM, 0, MPI_COMM_WORLD)
    if (rank == 0) call must(nf90_put_var(file, id, map, start=[1, 1, records]))
  end subroutine

  subroutine close_history()
    if (rank == 0) call must(nf90_close(file))
  end subroutine

  subroutine must(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) call fail(history_file//': '//trim(nf90_strerror(status)))
  end subroutine
end module
