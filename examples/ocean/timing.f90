! Step times, on the real-time clock so that they can be laid beside an operator's commands.
module timing
  use, intrinsic :: iso_c_binding, only: c_int, c_long
  use, intrinsic :: iso_fortran_env, only: dp => real64, error_unit
  use settings
  use tiles
  implicit none
  private
  public :: start_timing, end_step, finish_timing

  real(dp), parameter :: flush_every_seconds = 0.05_dp
  real(dp) :: started_at, step_ended_at, flushed_at = 0, longest_step_seconds = 0
  integer :: times_unit

  interface
    subroutine clock_gettime(clock, time) bind(C)
      import
      integer(c_int), value :: clock
      integer(c_long), intent(out) :: time(2)
    end subroutine
    subroutine usleep(microseconds) bind(C)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

contains

  subroutine start_timing()
    if (rank /= timed_rank) return
    started_at = now()
    step_ended_at = started_at
    if (allocated(step_times_file)) then
      open (newunit=times_unit, file=step_times_file, status='replace')
    end if
    call note_time(0)
  end subroutine

  subroutine end_step(step)
    integer, intent(in) :: step
    if (pause_seconds > 0) call usleep(nint(1e6_dp*pause_seconds))
    if (rank == timed_rank) call note_time(step)
  end subroutine

  subroutine note_time(step)
    integer, intent(in) :: step
    real(dp) :: step_began_at
    step_began_at = step_ended_at
    step_ended_at = now()
    longest_step_seconds = max(longest_step_seconds, step_ended_at - step_began_at)
    if (.not. allocated(step_times_file)) return
    write (times_unit, '(i0, 1x, f0.6)') step, step_ended_at
    if (step_ended_at - flushed_at < flush_every_seconds) return
    flush (times_unit)
    flushed_at = step_ended_at
  end subroutine

  subroutine finish_timing(step)
    integer, intent(in) :: step
    if (rank /= timed_rank) return
    if (allocated(step_times_file)) close (times_unit)
    write (error_unit, '(a, 2(f0.4, a))') 'ocean: mean step ', &
      1e3_dp*(step_ended_at - started_at)/step, ' ms, longest ', 1e3_dp*longest_step_seconds, ' ms'
  end subroutine

  real(dp) function now()
    integer(c_int), parameter :: clock_realtime = 0
    integer(c_long) :: time(2)
    call clock_gettime(clock_realtime, time)
    now = time(1) + 1e-9_dp*time(2)
  end function
end module
