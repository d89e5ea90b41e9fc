! The command line.
module settings
  use, intrinsic :: iso_fortran_env, only: dp => real64, error_unit
  use mpi_f08
  implicit none
  private
  public :: read_settings

  integer, public, protected :: grid_cells = 128, tracer_count = 4, steps = -1
  integer, public, protected :: check_every = 10, progress_every = 1000, timed_rank = 0
  real(dp), public, protected :: pause_seconds = 0
  character(:), allocatable, public, protected :: until_file, history_file, step_times_file
  character(:), allocatable, public, protected :: restart_name

  character(*), parameter :: help(*) = [character(80) :: &
    'ocean: a wind-driven coastal sea that carries tracers.', &
    '  --grid N           cells along each side of the whole sea (128)', &
    '  --tracers N        each takes 8 bytes a cell (4)', &
    '  --steps N          steps to take; 100 unless --until is given', &
    '  --until FILE       stop soon after this file appears', &
    '  --check-every N    steps between the checks of conservation (10)', &
    '  --progress N       steps between lines of output and records of history (1000)', &
    '  --history FILE     a NetCDF file, kept open through the run', &
    '  --restart NAME     go on from the files NAME.RANK, if any; write them anew', &
    '  --pause SECONDS    sleep this long in every step (0)', &
    '  --step-times FILE  write when each step ended here', &
    '  --timed-rank N     the rank whose steps are timed (0)']

contains

  subroutine read_settings()
    integer :: i
    do i = 1, command_argument_count(), 2
      call assign(argument(i), argument(i + 1))
    end do
    if (steps < 0) steps = merge(huge(steps), 100, allocated(until_file))
  end subroutine

  subroutine assign(name, text)
    character(*), intent(in) :: name, text
    select case (name)
    case ('--grid'); grid_cells = nint(number(name, text, least=16))
    case ('--tracers'); tracer_count = nint(number(name, text, least=1))
    case ('--steps'); steps = nint(number(name, text, least=1))
    case ('--until'); until_file = text
    case ('--check-every'); check_every = nint(number(name, text, least=1))
    case ('--progress'); progress_every = nint(number(name, text, least=1))
    case ('--history'); history_file = text
    case ('--restart'); restart_name = text
    case ('--pause'); pause_seconds = number(name, text, least=0)
    case ('--step-times'); step_times_file = text
    case ('--timed-rank'); timed_rank = nint(number(name, text, least=0))
    case ('--help'); call leave(help, 0)
    case default; call leave(['ocean: '//name//' is not an option; see --help'], 2)
    end select
  end subroutine

  function argument(position) result(text)
    integer, intent(in) :: position
    character(:), allocatable :: text
    integer :: length
    call get_command_argument(position, length=length)
    allocate (character(length) :: text)
    if (length > 0) call get_command_argument(position, text)
  end function

  real(dp) function number(name, text, least)
    character(*), intent(in) :: name, text
    integer, intent(in) :: least
    character(80) :: complaint
    integer :: status
    read (text, *, iostat=status) number
    if (status == 0 .and. number >= least) return
    write (complaint, '(3a, i0)') 'ocean: ', name, ' needs a number of at least ', least
    call leave([complaint], 2)
  end function

  subroutine leave(lines, status)
    character(*), intent(in) :: lines(:)
    integer, intent(in) :: status
    integer :: rank, i
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    if (rank == 0) write (error_unit, '(a)') (trim(lines(i)), i=1, size(lines))
    call MPI_Finalize()
    stop status, quiet=.true.
  end subroutine
end module
