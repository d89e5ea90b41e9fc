! A restart file for each rank, with its tile and the number of the step.
module restart
  use mpi_f08
  use flow
  use settings
  use tiles
  use transport
  implicit none
  private
  public :: read_restart, write_restart

contains

  ! Leaves the state as it is if no rank has a file.
  subroutine read_restart(step)
    integer, intent(inout) :: step
    integer :: file, written_layout(5), latest_step
    logical :: exists
    inquire (file=own_file(), exist=exists)
    if (exists) then
      open (newunit=file, file=own_file(), form='unformatted', action='read')
      read (file) step, written_layout
      if (any(written_layout /= layout())) call fail(own_file()//' is of another tile or model')
      call read_flow(file)
      call read_tracers(file)
      close (file)
    end if
    call MPI_Allreduce(step, latest_step, 1, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
    if (step /= latest_step) call fail(own_file()//' is missing, or older than the others')
  end subroutine

  subroutine write_restart(step)
    integer, intent(in) :: step
    integer :: file
    open (newunit=file, file=own_file(), form='unformatted', status='replace')
    write (file) step, layout()
    write (file) sea_level, u, v
    write (file) tracers
    close (file)
  end subroutine

  function layout()
    integer :: layout(5)
    layout = [west, east, south, north, tracer_count]
  end function

  function own_file() result(name)
    character(:), allocatable :: name
    character(12) :: number
    write (number, '(i0)') rank
    name = restart_name//'.'//trim(number)
  end function
end module
