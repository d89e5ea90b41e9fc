#pragma once

#include_next <sys/syscall.h>

#undef SYS_pidfd_send_signal
#define SYS_pidfd_send_signal 424
#undef SYS_io_uring_setup
#define SYS_io_uring_setup 425
#undef SYS_io_uring_enter
#define SYS_io_uring_enter 426
#undef SYS_io_uring_register
#define SYS_io_uring_register 427
#undef SYS_open_tree
#define SYS_open_tree 428
#undef SYS_move_mount
#define SYS_move_mount 429
#undef SYS_fsopen
#define SYS_fsopen 430
#undef SYS_fsconfig
#define SYS_fsconfig 431
#undef SYS_fsmount
#define SYS_fsmount 432
#undef SYS_pidfd_open
#define SYS_pidfd_open 434
#undef SYS_clone3
#define SYS_clone3 435
#undef SYS_close_range
#define SYS_close_range 436
#undef SYS_openat2
#define SYS_openat2 437
#undef SYS_pidfd_getfd
#define SYS_pidfd_getfd 438
#undef SYS_faccessat2
#define SYS_faccessat2 439
#undef SYS_process_madvise
#define SYS_process_madvise 440
#undef SYS_epoll_pwait2
#define SYS_epoll_pwait2 441
#undef SYS_mount_setattr
#define SYS_mount_setattr 442
