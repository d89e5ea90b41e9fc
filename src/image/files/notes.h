// The kernel forgets a file once it is closed, so the process keeps notes of what it has used on
// file servers, and of its System V objects. Each is a symbolic link. They move with it, and its
// children and wrapper scripts add to them. They are on a tmpfs of its own, since a failing disk is
// a reason to move, and no cleaner can reach them there.
#pragma once

#include <linux/magic.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/bytes.h"
#include "image/path_text.h"

namespace ferry::image {

// These are not in /tmp, where any user could take the name first on the next host. Only root can
// create names in /var/local, which every Linux has and hardly any uses. The first is
// read-only, is as old as the process's stay on the host, and holds only its scratch directory.
// That has the rank's number, so that one path never means two files in two ranks.
constexpr const char* scratch_mount = "/var/local/ferry-tmp";
constexpr const char* notes_directory = "/var/local/ferry-written";

// The bounds of that tmpfs. A note takes 1 KiB of the kernel's memory, and a page as well if its
// target has 128 bytes or more. So a process's notes never take more than 256 MiB.
constexpr std::size_t note_count_max = 131072;
constexpr std::size_t note_pages_bytes_max = 128 * mebibyte;

// In hexadecimal, it is the name of the path's note.
inline std::size_t note_hash(std::string_view path) {
  return std::hash<std::string_view>()(path);
}

// A hash table of notes, in which a new one may replace an old one. A note's name is its slot and
// the table's suffix, and its time is its last use.
struct NoteTable {
  std::string_view suffix;
  std::size_t slots = 0;
};

// For nfs_writers.h: the files on a network file system that the process has opened with O_APPEND,
// or has written when they were not empty.
constexpr NoteTable updated_file_notes{".appended", 4096};

// Exists once that table has lost a note. Its target is no path.
constexpr std::string_view overflow_note = "appended.overflow";

// The others. In one table, a stream of new output files would push a shared log out.
constexpr NoteTable new_file_notes{".created", 128};

// For written_file_systems.h: the highest directory that the process can read on a network file
// system where it has opened a file for writing. Its name is the hash of that path.
constexpr std::string_view file_system_note_suffix = ".file-system";
// With the same hash: the first such file, which may be gone. Its time is that of the open.
constexpr std::string_view first_write_note_suffix = ".first-write";

inline bool is_network_note(std::string_view name) {
  return name.ends_with(updated_file_notes.suffix) || name.ends_with(new_file_notes.suffix);
}

// For served.h: the first file or directory that it has opened on each file system that is not the
// host's own.
constexpr std::string_view served_note_suffix = ".served";

// For local/departure.h: a name by which the process has reached a local file, and which no walk
// may find. It is in a directory that the user cannot list, or is a symbolic link.
constexpr std::string_view way_note_suffix = ".way";

// A note, which names the rank's first program that may have listed a directory in the kernel's
// own order.
constexpr const char* raw_lister_path = "/var/local/ferry-written/raw.lister";

// For local/closed_view.h: the first local file that a moved process has opened for writing on each
// mount.
constexpr std::string_view written_mount_note_suffix = ".written";

// Programs recreate cache files, and every node has its own under the same names.
inline bool is_cache(std::string_view path) {
  return path.find("/__pycache__") != path.npos || path.find("/.cache/") != path.npos;
}

// What describes the node, and its installed software, but for the user's own directories there.
inline bool is_system_path(std::string_view path, bool is_users) {
  constexpr std::array<std::string_view, 7> kernels_and_ours{
      "/proc", "/sys", "/dev", "/run", scratch_mount, notes_directory, "/var/local/ferry-guest"};
  constexpr std::array<std::string_view, 12> installed{
      "/usr",  "/etc",  "/bin",     "/sbin",      "/lib",     "/lib64",
      "/boot", "/snap", "/var/lib", "/var/cache", "/var/log", "/var/spool"};
  return (is_within_any(path, kernels_and_ours) && !is_within(path, "/dev/shm")) ||
         (!is_users && is_within_any(path, installed));
}

// Has a link for each System V object that the process has looked up. Its target is the letter of
// the object's kind, and the id.
constexpr const char* ipc_notes_directory = "/var/local/ferry-written/system-v";
enum class SystemVKind : char { semaphores = 's', queue = 'q', memory = 'm' };
// Likewise for a POSIX message queue, with its name in place of an id.
constexpr char posix_queue_letter = 'p';

// A small file system of the process's own, which starts empty on each host and does not travel.
constexpr const char* guest_mount = "/var/local/ferry-guest";

// This mode is set on the directory of notes when a note could not be made. Setting it needs no
// room. The process can never move then.
constexpr mode_t notes_lost_mode = S_ISVTX;

// A memfd with this name is declared to be private to the process, so no other process is searched
// for it.
constexpr const char* unshared_memfd_name = "ferry-unshared";

// There are fewer kinds of local file system than of networked ones.
inline bool is_local_file_system(long type) {
  constexpr long zfs = 0x2fc12fc1;
  constexpr long bcachefs = 0xca451a4e;
  constexpr std::array<long, 12> local{EXT4_SUPER_MAGIC,
                                       XFS_SUPER_MAGIC,
                                       BTRFS_SUPER_MAGIC,
                                       TMPFS_MAGIC,
                                       RAMFS_MAGIC,
                                       OVERLAYFS_SUPER_MAGIC,
                                       SQUASHFS_MAGIC,
                                       F2FS_SUPER_MAGIC,
                                       HUGETLBFS_MAGIC,
                                       EROFS_SUPER_MAGIC_V1,
                                       zfs,
                                       bcachefs};
  return std::ranges::count(local, type) > 0;
}

}  // namespace ferry::image
