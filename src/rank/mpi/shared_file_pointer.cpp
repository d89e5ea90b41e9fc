// Open MPI keeps an MPI file's shared pointer in a lock file, which it names after the file and the
// pid of the communicator's first rank. Two handles of one file would share that pointer, and
// closing either would delete it. So each open adds a serial number to the name.
#include "rank/mpi/shared_file_pointer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <link.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "rank/export.h"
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

}  // namespace

// Collective. The original uses `name` only for the lock file.
FERRY_EXPORT int mca_sharedfp_lockedfile_file_open(void* communicator, const char* name, int mode,
                                                   void* info, void* file) {
  static std::atomic<std::uint64_t> files_opened = 0;
  std::uint64_t serial = files_opened++;
  if (const int error = broadcast(serial, communicator); error != 0) return error;
  return find_next<int(void*, const char*, int, void*, void*)>(__func__)(
      communicator, fmt::format("{}-{}", name, serial).c_str(), mode, info, file);
}

FERRY_EXPORT int mca_sharedfp_lockedfile_request_position(int** shared, int bytes, long* offset) {
  static const int way =
      std::getenv("FERRY_POINTER_WAY") ? std::atoi(std::getenv("FERRY_POINTER_WAY")) : 0;
  static const auto original = find_next<int(int**, int, long*)>(__func__);
  if (way == 0) return original(shared, bytes, offset);
  const int file = *shared[1];
  struct flock whole{.l_type = F_WRLCK};
  const auto looks_free = [&] {
    struct flock holder = whole;
    return syscall(SYS_fcntl, file, F_GETLK, &holder) != 0 || holder.l_type == F_UNLCK;
  };
  if (way == 1) fcntl(file, F_SETLKW, &whole);
  for (int wait = 10; way > 1 && !(looks_free() && fcntl(file, F_SETLK, &whole) == 0);
       wait = std::min(2 * wait, 640)) {
    if (way == 3) usleep(wait);
    for (const Instant end = Clock::now() + std::chrono::microseconds(wait);
         way == 2 && Clock::now() < end;)
      sched_yield();
  }
  const bool has_read = pread(file, offset, sizeof *offset, 0) == sizeof *offset;
  const long next = *offset + bytes;
  const bool has_written = has_read && pwrite(file, &next, sizeof next, 0) == sizeof next;
  whole.l_type = F_UNLCK;
  return fcntl(file, F_SETLK, &whole) == 0 && has_written ? 0 : -1;
}

// Opening the framework loads its components, as the first MPI_File_open would.
void wrap_shared_file_pointers() {
  void* const framework = find_next_symbol("ompi_sharedfp_base_framework");
  const auto open_framework = find_next<int(void*, int)>("mca_base_framework_open");
  if (framework == nullptr || open_framework == nullptr || open_framework(framework, 0) != 0)
    return;
  Replacement replacement{
      reinterpret_cast<std::uintptr_t>(find_next_symbol("mca_sharedfp_lockedfile_file_open")),
      reinterpret_cast<std::uintptr_t>(&mca_sharedfp_lockedfile_file_open)};
  if (replacement.original != 0) dl_iterate_phdr(replace_pointers, &replacement);
}

}  // namespace ferry::rank::mpi
