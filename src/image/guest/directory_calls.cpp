// Preloaded into the program: the C library's ways to list a directory or walk a tree, with virtual
// inode numbers and without the stores of other ranks. A process is moved in the middle of a
// listing only if both hosts see the directory.
#include "image/guest/directory_calls.h"

#include <fts.h>
#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "image/guest/before_child.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/ordered_listing.h"
#include "image/guest/process_calls.h"
#include "image/guest/state.h"
#include "image/keeper/owner_requests.h"
#include "image/keeper/process_stat.h"
#include "image/local/store_name.h"

using namespace ferry::image;

namespace {

template <class Entry>
bool is_store(const Entry* entry) {
  return entry != nullptr && local::is_store_name(entry->d_name);
}

// For the path of an entry below the root of a walk.
bool is_in_store(std::string_view path) {
  const std::size_t place = path.rfind(local::store_prefix);
  if (place == path.npos || place == 0 || path[place - 1] != '/') return false;
  path.remove_prefix(place);
  return local::is_store_name({path.begin(), std::ranges::find(path, '/')});
}

template <class Entry>
Entry* translated(int directory, Entry* entry) {
  if (entry == nullptr) return entry;
  const KeptErrno kept;
  const std::uint64_t real_inode = entry->d_ino;
  for (std::uint64_t moves = 0; moves != move_count();) {
    moves = move_count();
    struct statx status{};
    syscall(SYS_statx, directory, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
    entry->d_ino = to_virtual({id_of(status).device, real_inode}).inode;
  }
  return entry;
}

bool is_ranks_proc(DIR* listing) {
  const KeptErrno kept;
  struct statfs disk{};
  syscall(SYS_fstatfs, dirfd(listing), &disk);
  return disk.f_type == PROC_SUPER_MAGIC &&
         syscall(SYS_faccessat, dirfd(listing), "1/task/2", F_OK) == 0;
}

// On x86-64 the two kinds of entry are one type under two names.
dirent64* read_entry(DIR* listing) {
  static_assert(sizeof(dirent) == sizeof(dirent64));
  dirent64* entry = FERRY_NEXT(readdir64)(listing);
  while (is_store(entry)) entry = FERRY_NEXT(readdir64)(listing);
  return entry != nullptr ? translated(dirfd(listing), entry) : nullptr;
}

// The parent of the rank's first process is a thread of the keeper, and /proc lists no threads.
OrderedListing* list_node_processes(DIR* listing) {
  std::vector<pid_t> pids = list_other_processes(dirfd(listing));
  pids.push_back(keeper::shown_parent);
  return OrderedListing::begin_processes(listing, read_entry, pids);
}

dirent64* next_entry(DIR* listing) {
  if (OrderedListing* const ordered = OrderedListing::begin(listing, read_entry))
    return ordered->next();
  dirent64* const entry = read_entry(listing);
  if (entry == nullptr || std::strcmp(entry->d_name, "1") != 0 || !is_ranks_proc(listing))
    return entry;
  OrderedListing* const processes = list_node_processes(listing);
  return processes != nullptr ? processes->next() : entry;
}

template <class Entry>
Entry* copy_entry(const dirent64* entry, Entry* room) {
  if (entry == nullptr) return nullptr;
  std::memcpy(room, entry, offsetof(dirent64, d_name) + std::strlen(entry->d_name) + 1);
  return room;
}

void end_listing(DIR* listing) {
  DIR* const volatile unknown = listing;  // or the compiler trusts the header's `nonnull`
  if (unknown != nullptr) OrderedListing::end(listing);
}

int compare_entries(const void* one, const void* other) {
  const FTSENT& first = **static_cast<FTSENT* const*>(one);
  const FTSENT& second = **static_cast<FTSENT* const*>(other);
  const FileId directory{first.fts_parent->fts_dev, first.fts_parent->fts_ino};
  return known_position(directory, first.fts_name) - known_position(directory, second.fts_name);
}

// The order is set after the open, so that the roots keep theirs.
template <class Open>
auto* open_walk(char* const* roots, Open open) {
  wait_at_gate();  // a rank cannot move during a walk
  begin_tree_walk();
  for (char* const* root = roots; *root != nullptr; ++root) revalidate_if_needed(AT_FDCWD, *root);
  auto* const walk = open();
  if (walk == nullptr) end_tree_walk();
  if (walk != nullptr && walk->fts_compar == nullptr && move_count() != 0)
    walk->fts_compar = compare_entries;
  return walk;
}

// fts returns a directory twice, so its numbers are fetched anew and not translated in place.
template <class Entry>
Entry* with_virtual_id(int options, Entry* entry) {
  if (entry == nullptr || (options & FTS_NOSTAT) != 0 || entry->fts_info == FTS_NS) return entry;
  if (move_count() == 0 && entry->fts_statp->st_gid != keeper::overflow_id) return entry;
  const KeptErrno kept;
  const int flags = S_ISLNK(entry->fts_statp->st_mode) ? AT_SYMLINK_NOFOLLOW : 0;
  if (struct stat status{}; fstatat(AT_FDCWD, entry->fts_accpath, &status, flags) == 0) {
    entry->fts_statp->st_dev = status.st_dev;
    entry->fts_statp->st_ino = status.st_ino;
    entry->fts_statp->st_gid = status.st_gid;
  }
  return entry;
}

}  // namespace

dirent64* ferry::image::with_known_inode(int directory, dirent64* entry) {
  return translated(directory, entry);
}

#define FERRY_DIRECTORY_CALLS(size)                                                               \
  dirent##size* readdir##size(DIR* listing) {                                                     \
    return reinterpret_cast<dirent##size*>(next_entry(listing));                                  \
  }                                                                                               \
  int readdir##size##_r(DIR* listing, dirent##size* room, dirent##size** entry) {                 \
    if (OrderedListing* const ordered = OrderedListing::begin(listing, read_entry))               \
      return *entry = copy_entry(ordered->next(), room), 0;                                       \
    int error = FERRY_NEXT(readdir##size##_r)(listing, room, entry);                              \
    while (error == 0 && is_store(*entry))                                                        \
      error = FERRY_NEXT(readdir##size##_r)(listing, room, entry);                                \
    if (error == 0) translated(dirfd(listing), *entry);                                           \
    return error;                                                                                 \
  }                                                                                               \
  FTS##size* fts##size##_open(char* const* roots, int options,                                    \
                              int (*order)(const FTSENT##size**, const FTSENT##size**)) {         \
    return open_walk(roots, [&] { return FERRY_NEXT(fts##size##_open)(roots, options, order); }); \
  }                                                                                               \
  FTSENT##size* fts##size##_read(FTS##size* walk) {                                               \
    FTSENT##size* entry = FERRY_NEXT(fts##size##_read)(walk);                                     \
    while (entry != nullptr && is_in_store(entry->fts_path))                                      \
      entry = FERRY_NEXT(fts##size##_read)(walk);                                                 \
    return with_virtual_id(walk->fts_options, entry);                                             \
  }                                                                                               \
  int fts##size##_close(FTS##size* walk) {                                                        \
    end_tree_walk();                                                                              \
    return FERRY_NEXT(fts##size##_close)(walk);                                                   \
  }

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"  // readdir_r
#pragma GCC visibility push(default)
extern "C" {

FERRY_DIRECTORY_CALLS()
FERRY_DIRECTORY_CALLS(64)

int closedir(DIR* listing) {
  end_listing(listing);
  return FERRY_NEXT(closedir)(listing);
}

void rewinddir(DIR* listing) noexcept {
  end_listing(listing);
  FERRY_NEXT(rewinddir)(listing);
}

long telldir(DIR* listing) noexcept {
  const OrderedListing* const ordered = OrderedListing::of(listing);
  return ordered != nullptr ? ordered->position() : FERRY_NEXT(telldir)(listing);
}

void seekdir(DIR* listing, long position) noexcept {
  OrderedListing* const ordered = OrderedListing::of(listing);
  ordered != nullptr ? ordered->seek(position) : FERRY_NEXT(seekdir)(listing, position);
}

ssize_t getdents64(int directory, void* buffer, size_t capacity) noexcept {
  note_raw_listing(directory);
  ssize_t size = FERRY_NEXT(getdents64)(directory, buffer, capacity);
  if (size <= 0) return size;
  for (ssize_t offset = 0; offset < size;) {
    auto* const entry = reinterpret_cast<dirent64*>(static_cast<char*>(buffer) + offset);
    const ssize_t bytes = entry->d_reclen;
    if (is_store(entry)) {
      size -= bytes;
      std::memmove(entry, reinterpret_cast<char*>(entry) + bytes, size - offset);
    } else {
      translated(directory, entry);
      offset += bytes;
    }
  }
  return size > 0 ? size : getdents64(directory, buffer, capacity);
}
}
#pragma GCC visibility pop
