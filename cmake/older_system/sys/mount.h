// The C library's own header clashes with the kernel's, so this one takes its place.
#pragma once

#include <fcntl.h>
#include <linux/mount.h>
#include <stddef.h>
#include <sys/ioctl.h>

#ifndef AT_RECURSIVE
#define AT_RECURSIVE 0x8000
#endif

enum { MNT_FORCE = 1, MNT_DETACH = 2, MNT_EXPIRE = 4, UMOUNT_NOFOLLOW = 8 };

__BEGIN_DECLS
int mount(const char* from, const char* to, const char* type, unsigned long flags,
          const void* options) __THROW;
int umount(const char* path) __THROW;
int umount2(const char* path, int flags) __THROW;
int open_tree(int directory, const char* path, unsigned flags) __THROW;
int move_mount(int from_directory, const char* from, int to_directory, const char* to,
               unsigned flags) __THROW;
int mount_setattr(int directory, const char* path, unsigned flags, struct mount_attr* attributes,
                  size_t size) __THROW;
__END_DECLS
