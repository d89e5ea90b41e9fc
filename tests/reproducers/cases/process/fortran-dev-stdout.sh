# MUST NOT HARM: a Fortran program opens its log as /dev/stdout, with the default action (gfortran: O_RDWR). ACTION=write leaves that out. COUNT=20000 fills the pipe.
# Rule: every line is printed, and the job ends.
cat >program.f90 <<F
program p
  use mpi
  integer :: e, i, rank
  logical :: over
  call mpi_init(e); call mpi_comm_rank(mpi_comm_world, rank, e)
  open(10, file='/dev/stdout' ${ACTION:+, action='$ACTION'})
  if (rank == 1) then
    write(10, '(a)') 'before'
    open(11, file='ready'); close(11)
    over = .false.
    do while (.not. over)
      call sleep(1); inquire(file='stop', exist=over)
    end do
    do i = 1, ${COUNT:-1}
      write(10, '(a)') 'result 42'
    end do
  end if
  call mpi_finalize(e)
end
F
mpif90.openmpi -o program program.f90 || fail "set-up: the program does not build"
start -n 2 ./program
drain 1
touch stop
await 20 eval '! job_runs' || fail "the job hangs (drain status $DRAIN_STATUS)"
finish
mapfile -t results < <(yes "result 42" | head -n "${COUNT:-1}")
must_not_harm before "${results[@]}"
