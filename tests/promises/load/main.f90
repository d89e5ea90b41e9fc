! The program in Fortran: each step adds a halo of array sections, a reduction and Fortran's own I/O.
program main
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none

  interface
    subroutine set_option(word) bind(c)
      import
      character(c_char) :: word(*)
    end subroutine
    subroutine begin_run() bind(c)
    end subroutine
    integer(c_int) function run_step() bind(c)
      import
    end function
    subroutine note_own_work(digest) bind(c)
      import
      integer(c_int64_t), value :: digest
    end subroutine
    subroutine end_run() bind(c)
    end subroutine
  end interface

  integer, parameter :: n = 64
  integer(c_int64_t) :: field(n, n), total, saved, line
  integer :: i, rank, ranks, table, diary, bytes, unit
  character(512) :: word
  character(32) :: table_name, diary_name
  type(MPI_Comm) :: world

  do i = 1, command_argument_count()
    call get_command_argument(i, word)
    call set_option(trim(word)//c_null_char)
  end do
  call MPI_Init()
  call begin_run()
  call MPI_Comm_dup(MPI_COMM_WORLD, world)
  call MPI_Comm_rank(world, rank)
  call MPI_Comm_size(world, ranks)
  field = reshape([(i*(rank + 3), i=1, n*n)], [n, n])
  write (table_name, '(a,i0)') 'table.', rank
  write (diary_name, '(a,i0)') 'diary.', rank
  open (newunit=table, file=table_name, access='direct', recl=8)
  do i = 1, n
    write (table, rec=i) field(i, 1)
  end do

  do while (run_step() /= 0)
    call MPI_Sendrecv(field(2, :), n, MPI_INTEGER8, modulo(rank + 1, ranks), 0, &
                      field(n, :), n, MPI_INTEGER8, modulo(rank - 1, ranks), 0, world, MPI_STATUS_IGNORE)
    field = modulo(matmul(field, field) + 1, 1000003_c_int64_t)
    total = sum(field)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER8, MPI_SUM, world)

    write (table, rec=1 + modulo(total, 64_c_int64_t)) total
    read (table, rec=1 + modulo(total, 61_c_int64_t)) saved
    inquire (file=table_name, number=unit)
    open (newunit=diary, file=diary_name, position='append')
    write (diary, '(i20)') total
    rewind (diary)
    read (diary, '(i20)') line
    close (diary)
    inquire (file=diary_name, size=bytes)
    call note_own_work(total + saved + line + bytes + merge(1, 0, unit == table))
  end do
  call end_run()
end program
