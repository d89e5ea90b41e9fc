! matmul STOP_FILE: multiplies matrices before and after the file appears, and prints a digest of
! each product. gfortran's library picks its code for MATMUL by asking the CPU.
program matmul_twice
  use mpi
  implicit none
  integer, parameter :: order = 96
  real(8) :: matrix(order, order)
  character(len=4096) :: stop_file
  logical :: stopped = .false.
  integer :: status, row, column

  call MPI_Init(status)
  call get_command_argument(1, stop_file)
  do concurrent (row = 1:order, column = 1:order)
    matrix(row, column) = 1d0 / (row + 2 * column) * (-1)**(row * column)
  end do
  call square()
  do while (.not. stopped)
    call sleep(1)
    inquire (file=stop_file, exist=stopped)
  end do
  call square()
  call MPI_Finalize(status)

contains

  subroutine square()
    matrix = matmul(matrix, matrix)
    print '(a, z16.16)', 'product ', iparity(transfer(matrix, [0_8]))
    flush (6)
  end subroutine

end program
