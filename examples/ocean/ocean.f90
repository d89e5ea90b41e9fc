! A small coastal ocean model in plain MPI.
!
! Its output never depends on timing: a run that --until ended after N steps prints and writes what
! a run with --steps N does.
program ocean
  use, intrinsic :: iso_fortran_env, only: dp => real64, int64, output_unit
  use mpi_f08
  use basin
  use budgets
  use flow
  use history
  use restart
  use settings
  use tiles
  use timing
  use transport
  implicit none
  integer :: step = 0, first_step

  call MPI_Init()
  call set_up()
  do while (step < steps)
    call take_step()
    if (mod(step, check_every) /= 0) cycle
    call check_conservation()
    if (asked_to_stop()) exit
  end do
  call finish()
  call MPI_Finalize()

contains

  subroutine set_up()
    call read_settings()
    call lay_tiles()
    call shape_basin()
    call start_flow()
    call start_tracers()
    if (allocated(restart_name)) call read_restart(step)
    if (allocated(history_file)) call open_history()
    call check_conservation()
    first_step = step
    call start_timing()
  end subroutine

  subroutine take_step()
    call step_flow()
    call step_tracers()
    step = step + 1
    if (step == 1 .or. mod(step, progress_every) == 0) call report_progress()
    call end_step(step)
  end subroutine

  subroutine report_progress()
    real(dp) :: energy
    energy = mean_energy()
    if (allocated(history_file)) call write_history(step)
    if (rank == 0) print '(a, i0, a, es23.16)', 'step ', step, ' energy', energy
    flush (output_unit)
  end subroutine

  logical function asked_to_stop() result(asked)
    asked = .false.
    if (.not. allocated(until_file)) return
    if (rank == 0) inquire (file=until_file, exist=asked)
    call MPI_Allreduce(MPI_IN_PLACE, asked, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD)
  end function

  subroutine finish()
    integer(int64) :: hash
    call finish_timing(max(step - first_step, 1))
    call check_conservation()
    if (allocated(history_file)) call close_history()
    if (allocated(restart_name)) call write_restart(step)
    hash = digest()
    if (rank == 0) print '(a, i0, /, a, z16.16)', 'steps ', step, 'digest ', hash
  end subroutine
end program
