// The kernel forgets a file once it is closed, so the process keeps notes: a symbolic link to each
// path that it has written on a host's own disk. They move with it, and its children and wrapper
// scripts add to them. They are on a tmpfs of its own, since a failing disk is a reason to move,
// and no cleaner can reach them there. Reading them never waits for a disk.
#pragma once

#include <linux/magic.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/bytes.h"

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

// The most paths that can travel. Each costs time in the freeze, and a descriptor at the
// destination.
constexpr std::size_t written_paths_max = 4096;

// In hexadecimal, it is the name of the path's note.
inline std::size_t note_hash(std::string_view path) {
  return std::hash<std::string_view>()(path);
}

// Fortran opens its input for reading and writing. Such an open leaves a conditional note, whose
// name has this suffix. It counts as a write only once the file differs from the link's target,
// which has its inode number, size, time of modification in nanoseconds, and path.
constexpr std::string_view conditional_note_suffix = ".if-changed";
constexpr std::string_view conditional_note_format = "{} {} {} {}";

// Before the process first changes a file that it has not written, it notes the original: its size,
// digest and path. The suffix changes if the process removes the file.
constexpr std::string_view original_note_suffix = ".original";
constexpr std::string_view removed_note_suffix = ".removed";
constexpr std::string_view original_note_format = "{} {} {}";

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

// Likewise: the first static program that the process has started.
constexpr const char* static_program_note = "static.program";

inline bool is_network_note(std::string_view name) {
  return name.ends_with(updated_file_notes.suffix) || name.ends_with(new_file_notes.suffix);
}

// For local_directories.h. Each target is a path. A name that ends in a slash stands for all names
// in that directory, without what is below them.
constexpr std::string_view tree_note_suffix = ".tree";  // it has used a file there, or listed it
constexpr std::string_view name_note_suffix = ".name";  // it has looked that up, outside its trees
constexpr std::string_view absent_note_suffix = ".absent";  // see guest/absent_libraries.h
constexpr std::string_view served_note_suffix = ".served";  // a file of each other file system
// A directory from which it has removed something, or a removed name outside its trees. These count
// alike: an exclusive lock, and writing to a named pipe.
constexpr std::string_view changed_note_suffix = ".changed";
// A directory that it has found on a host, and whose mode, owner or group it has changed.
constexpr std::string_view rights_note_suffix = ".rights";
// Exists, and its removal will not count as such a change.
constexpr std::string_view temporary_note_suffix = ".temporary";
// A directory from which it has removed such a name.
constexpr std::string_view tidied_note_suffix = ".tidied";
// A directory in which it has read what may be another process's temporary file.
constexpr std::string_view borrowed_note_suffix = ".borrowed";

inline bool is_at_or_below(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// All of a node's users and jobs have names there.
inline bool is_common_directory(std::string_view path) {
  return path == "/" || path == "/tmp" || path == "/var/tmp" || path == "/dev/shm" ||
         path == "/var/local";
}

// No result can depend on these.
inline bool is_bytecode_cache(std::string_view path) {
  return path.find("/__pycache__") != path.npos;
}

// Programs recreate cache files, and every node has its own under the same names.
inline bool is_cache(std::string_view path) {
  return is_bytecode_cache(path) || path.find("/.cache/") != path.npos;
}

// What describes the node, and its installed software, but for the user's own directories there.
inline bool is_system_path(std::string_view path, bool is_users) {
  const auto holds_it = [&](std::string_view top) { return is_at_or_below(path, top); };
  constexpr std::array<std::string_view, 7> kernels_and_ours{
      "/proc", "/sys", "/dev", "/run", scratch_mount, notes_directory, "/var/local/ferry-guest"};
  constexpr std::array<std::string_view, 12> installed{
      "/usr",  "/etc",  "/bin",     "/sbin",      "/lib",     "/lib64",
      "/boot", "/snap", "/var/lib", "/var/cache", "/var/log", "/var/spool"};
  return (std::ranges::any_of(kernels_and_ours, holds_it) && !holds_it("/dev/shm")) ||
         (!is_users && std::ranges::any_of(installed, holds_it));
}

// Has a link for each System V object that the process has looked up. Its target is the letter of
// the object's kind, and the id.
constexpr const char* ipc_notes_directory = "/var/local/ferry-written/system-v";
enum class SystemVKind : char { semaphores = 's', queue = 'q', memory = 'm' };
// Likewise for a POSIX message queue, with its name in place of an id.
constexpr char posix_queue_letter = 'p';

// Of the child that reads an original for its process. See guest/file_digest.cpp.
constexpr const char* digest_child_name = "ferry-digest";

inline bool is_original_note(std::string_view name) {
  return name.ends_with(original_note_suffix) || name.ends_with(removed_note_suffix);
}

// What an inspection reads, or that child at a time. See input_digests.h for more.
constexpr std::uint64_t digested_bytes_max = 64 * mebibyte;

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
