// Open MPI keeps an MPI file's shared pointer in a lock file, which it names after the file and the
// pid of the communicator's first rank. Two handles of one file would share that pointer, and
// closing either would delete it. So each open adds a serial number to the name. ferry also moves
// the pointer itself, which is faster when many ranks want it.
#include "rank/mpi/shared_file_pointer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <link.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>
#include <utility>

#include "base/random.h"
#include "base/scratch_variable.h"
#include "base/timeouts/mpi_io.h"
#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/mpi/libraries.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// MPI_BYTE's number in Open MPI's Fortran bindings. Its C handle is an address in the program.
constexpr int fortran_byte = 1;

int broadcast(std::uint64_t& number, void* communicator) {
  void* const byte = find_next<void*(int)>("PMPI_Type_f2c")(fortran_byte);
  return find_next<int(void*, int, void*, int, void*)>("PMPI_Bcast")(&number, sizeof number, byte,
                                                                     0, communicator);
}

struct Replacement {
  std::uintptr_t original, wrapper;
};

// In the variables of the library that has the original, but for those that are read-only by now.
int replace_pointers(dl_phdr_info* library, std::size_t /*size*/, void* wanted) {
  const auto [original, wrapper] = *static_cast<Replacement*>(wanted);
  const std::span segments(library->dlpi_phdr, library->dlpi_phnum);
  const auto lies_in = [&](ElfW(Word) type, std::uintptr_t address) {
    return std::ranges::any_of(segments, [&](const ElfW(Phdr) & segment) {
      return segment.p_type == type &&
             address - library->dlpi_addr - segment.p_vaddr < segment.p_memsz;
    });
  };
  if (!lies_in(PT_LOAD, original)) return 0;
  for (const ElfW(Phdr) & segment : segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    auto* const start =
        reinterpret_cast<std::uintptr_t*>((library->dlpi_addr + segment.p_vaddr) & ~7UL);
    for (std::uintptr_t& word : std::span(start, segment.p_filesz / sizeof *start)) {
      if (word == original && !lies_in(PT_GNU_RELRO, reinterpret_cast<std::uintptr_t>(&word)))
        word = wrapper;
    }
  }
  return 1;
}

// The beginning of Open MPI's record, in series 4 to 6.
struct SharedPointer {
  void* file;
  const int* lock_file;
};

// A mere look need not pass the gate that fcntl() puts before each lock.
bool try_lock(int file) {
  const struct flock whole{.l_type = F_WRLCK};
  struct flock holder = whole;
  return syscall(SYS_fcntl, file, F_GETLK, &holder) == 0 && holder.l_type == F_UNLCK &&
         fcntl(file, F_SETLK, &whole) == 0;
}

bool poll_for_lock(int file) {
  const Instant end = Clock::now() + timeouts::file_pointer_polling;
  for (Duration pause = timeouts::file_pointer_pause_min; !try_lock(file);
       pause = std::min(2 * pause, timeouts::file_pointer_pause_max)) {
    const Instant next_look = Clock::now() + pause;
    if (next_look > end) return false;
    while (Clock::now() < next_look) sched_yield();
  }
  return true;
}

// A part of Open MPI's record of a file.
struct OpenFile {
  one_sided::Handle communicator;
  const char* name;
};

OpenFile* open_file_in(void* record) {
  return reinterpret_cast<OpenFile*>(static_cast<std::uint64_t*>(record) + (is_open_mpi_6 ? 5 : 6));
}

// For the file that this thread is opening. Empty if its lock file can lie beside it.
thread_local std::string name_for_lock_file;

// The original cuts a longer name short, once it has added its own part.
bool leaves_room_for_lock_file(std::string_view name) {
  constexpr std::size_t letters_max = 200;
  return name.size() <= letters_max;
}

// Collective. A move may have parted the group.
bool do_all_see(const std::string& name, one_sided::Handle communicator) {
  const bool is_first = one_sided::rank_in(communicator) == 0;
  if (is_first) mknod(name.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
  FERRY_MPI(_Barrier, communicator);
  const auto sees =
      one_sided::gather_from_all<char>(access(name.c_str(), F_OK) == 0 ? 1 : 0, communicator);
  if (is_first) unlink(name.c_str());
  return std::ranges::count(sees, 0) == 0;
}

// Collective. Each rank derives the lock file's name from its own name for the file, so all must
// have one name in one directory. Ranks of one group share /dev/shm wherever they move.
std::string choose_name_for_lock_file(const OpenFile& file, bool can_lock_beside) {
  struct Opener {
    std::uint64_t number;     // the first rank's counts
    std::uint64_t directory;  // its inode; 0 if it cannot have the lock file
    std::uint64_t last_name;  // its hash
    std::uint64_t group;
  };
  if (!one_sided::take_over_windows()) return "";
  struct stat directory{};
  if (can_lock_beside)
    stat((std::filesystem::path(file.name).parent_path() / ".").c_str(), &directory);
  const Opener own{random_number(), directory.st_ino,
                   hash_value(std::filesystem::path(file.name).filename()),
                   Endpoint::instance().group()};
  const std::vector<Opener> all = one_sided::gather_from_all(own, file.communicator);
  const auto all_share = [&](std::uint64_t Opener::* field) {
    return std::ranges::count(all, own.*field, field) == std::ssize(all);
  };
  if (!all_share(&Opener::group) ||
      (own.directory != 0 && all_share(&Opener::directory) && all_share(&Opener::last_name)))
    return "";
  const char* const other = std::getenv(pointer_directory_variable);
  const std::string name = fmt::format("{}/mpi-file-pointer-{:x}",
                                       other != nullptr ? other : "/dev/shm", all.front().number);
  return do_all_see(name, file.communicator) ? name : "";
}

void replace(const char* name, auto* wrapper) {
  Replacement replacement{reinterpret_cast<std::uintptr_t>(find_next_symbol(name)),
                          reinterpret_cast<std::uintptr_t>(wrapper)};
  if (replacement.original != 0) dl_iterate_phdr(replace_pointers, &replacement);
}

}  // namespace

// Collective. The original declines a file beside which it cannot lock another. Under mpirun the
// ranks of one node would then still have a pointer, in shared memory.
FERRY_EXPORT void* mca_sharedfp_lockedfile_component_file_query(void* record, int* priority) {
  static const auto original = find_next<void*(void*, int*)>(__func__);
  auto* const file = open_file_in(record);
  void* module = leaves_room_for_lock_file(file->name) ? original(record, priority) : nullptr;
  name_for_lock_file = choose_name_for_lock_file(*file, module != nullptr);
  if (name_for_lock_file.empty()) return module != nullptr ? module : original(record, priority);
  const char* const name = std::exchange(file->name, name_for_lock_file.c_str());
  module = original(record, priority);
  file->name = name;
  return module;
}

// Collective. The original uses `name` only for the lock file.
FERRY_EXPORT int mca_sharedfp_lockedfile_file_open(void* communicator, const char* name, int mode,
                                                   void* info, void* file) {
  static std::atomic<std::uint64_t> files_opened = 0;
  if (!name_for_lock_file.empty()) name = name_for_lock_file.c_str();
  std::uint64_t serial = files_opened++;
  if (const int error = broadcast(serial, communicator); error != 0) return error;
  return find_next<int(void*, const char*, int, void*, void*)>(__func__)(
      communicator, fmt::format("{}-{}", name, serial).c_str(), mode, info, file);
}

// The original sleeps for the lock, and a lock that has sleepers takes three times as long to
// change hands (journal/shared-file-pointer.md). The lock and the file's format are the original's.
FERRY_EXPORT int mca_sharedfp_lockedfile_request_position(void* pointer, int bytes,
                                                          std::int64_t* offset) {
  constexpr int open_mpi_error = -1;
  static const auto original = find_next<int(void*, int, std::int64_t*)>(__func__);
  const int file = *static_cast<const SharedPointer*>(pointer)->lock_file;
  if (!poll_for_lock(file)) return original(pointer, bytes, offset);
  *offset = 0;
  const bool has_read = pread(file, offset, sizeof *offset, 0) == sizeof *offset;
  const std::int64_t next = *offset + bytes;
  const bool has_written = has_read && pwrite(file, &next, sizeof next, 0) == sizeof next;
  const struct flock release{.l_type = F_UNLCK};
  return fcntl(file, F_SETLK, &release) == 0 && has_written ? 0 : open_mpi_error;
}

// Opening the framework loads its components, as the first MPI_File_open would.
void wrap_shared_file_pointers() {
  void* const framework = find_next_symbol("ompi_sharedfp_base_framework");
  const auto open_framework = find_next<int(void*, int)>("mca_base_framework_open");
  if (framework == nullptr || open_framework == nullptr || open_framework(framework, 0) != 0)
    return;
  replace("mca_sharedfp_lockedfile_file_open", mca_sharedfp_lockedfile_file_open);
  replace("mca_sharedfp_lockedfile_component_file_query",
          mca_sharedfp_lockedfile_component_file_query);
}

}  // namespace ferry::rank::mpi
