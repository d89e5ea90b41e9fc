#include "image/guest/ordered_listing.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <cstring>
#include <ranges>

#include "image/files/listing_order.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/state.h"

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {
namespace {

// By descriptor. A listing with a higher one keeps the kernel's order.
std::array<std::atomic<OrderedListing*>, 4096> listings;

std::atomic<OrderedListing*>* slot_of(DIR* listing) {
  const auto index = static_cast<std::size_t>(dirfd(listing));
  return index < listings.size() ? &listings[index] : nullptr;
}

std::vector<ListedName> read_names(long file, std::uint64_t directory) {
  constexpr auto record_bytes = static_cast<long>(sizeof(ListedName));
  const auto directory_at = [&](long index) {
    ListedName record;
    syscall(SYS_pread64, file, &record, record_bytes, index * record_bytes);
    return record.directory;
  };
  const auto all = std::views::iota(0L, syscall(SYS_lseek, file, 0, SEEK_END) / record_bytes);
  const auto found = std::ranges::equal_range(all, directory, {}, directory_at);
  std::vector<ListedName> names(found.size());
  if (!names.empty())
    syscall(SYS_pread64, file, names.data(), names.size() * record_bytes, found[0] * record_bytes);
  return names;
}

// Empty if the kernel's order is the one that the ranks know. A move writes the file anew.
std::vector<ListedName> known_order(const auto& find_real_id) {
  const KeptErrno kept;
  std::vector<ListedName> names;
  for (std::uint64_t moves = 0; moves != move_count();) {
    moves = move_count();
    const long file = syscall(SYS_openat, AT_FDCWD, listing_order_path, O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    names = read_names(file, hash_of(to_virtual(find_real_id())));
    syscall(SYS_close, file);
  }
  if (!names.empty()) names.insert(names.begin(), {{0, note_hash(".")}, {0, note_hash("..")}});
  return names;
}

std::uint64_t hash_of_name(const dirent64* entry) {
  return note_hash(entry->d_name);
}

// Zero for an entry that is no process's.
pid_t pid_in(const dirent64* entry) {
  pid_t pid = 0;
  std::from_chars(entry->d_name, entry->d_name + std::strlen(entry->d_name), pid);
  return pid;
}

dirent64 entry_of_process(pid_t pid) {
  constexpr std::size_t name_bytes = 13;  // with which the next entry is aligned
  dirent64 entry{.d_ino = static_cast<ino64_t>(pid),
                 .d_reclen = offsetof(dirent64, d_name) + name_bytes,
                 .d_type = DT_DIR};
  std::to_chars(entry.d_name, entry.d_name + name_bytes, pid);
  return entry;
}

void append_entry(std::vector<char>& records, const dirent64& entry) {
  const auto* const bytes = reinterpret_cast<const char*>(&entry);
  records.insert(records.end(), bytes, bytes + entry.d_reclen);
}

}  // namespace

OrderedListing* OrderedListing::of(DIR* listing) {
  const auto* const slot = slot_of(listing);
  OrderedListing* const found = slot != nullptr ? slot->load() : nullptr;
  return found != nullptr && found->listing_ == listing ? found : nullptr;
}

OrderedListing* OrderedListing::begin(DIR* listing, Read read) {
  if (OrderedListing* const begun = of(listing)) return begun;
  if (move_count() == 0 || slot_of(listing) == nullptr || FERRY_NEXT(telldir)(listing) != 0)
    return nullptr;
  const std::vector<ListedName> known = known_order([&] {
    struct statx status{};
    syscall(SYS_statx, dirfd(listing), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
    return id_of(status);
  });
  if (known.empty()) return nullptr;
  OrderedListing* const made = read_whole(listing, read);
  sort_as_known(std::span(made->entries_), known, hash_of_name);
  return made;
}

OrderedListing* OrderedListing::begin_processes(DIR* listing, Read read,
                                                std::span<const pid_t> more_pids) {
  if (slot_of(listing) == nullptr) return nullptr;
  FERRY_NEXT(rewinddir)(listing);
  OrderedListing* const made = read_whole(listing, read, more_pids);
  std::ranges::stable_sort(made->entries_, {}, pid_in);
  made->position_ =
      std::ranges::lower_bound(made->entries_, 1, {}, pid_in) - made->entries_.begin();
  return made;
}

OrderedListing* OrderedListing::read_whole(DIR* listing, Read read,
                                           std::span<const pid_t> more_pids) {
  auto* const made = new OrderedListing;
  made->listing_ = listing;
  std::vector<char>& records = made->records_;
  while (const dirent64* const entry = read(listing)) append_entry(records, *entry);
  for (const pid_t pid : more_pids) append_entry(records, entry_of_process(pid));
  const std::size_t size = records.size();
  records.resize(size + sizeof(dirent64));  // programs copy the last entry at its full size too
  for (std::size_t offset = 0; offset < size; offset += made->entries_.back()->d_reclen)
    made->entries_.push_back(reinterpret_cast<dirent64*>(&records[offset]));
  delete slot_of(listing)->exchange(made);
  return made;
}

void OrderedListing::end(DIR* listing) {
  if (of(listing) != nullptr) delete slot_of(listing)->exchange(nullptr);
}

dirent64* OrderedListing::next() {
  if (position_ >= entries_.size()) return nullptr;
  dirent64* const entry = entries_[position_++];
  entry->d_off = position();
  return entry;
}

int known_position(FileId real_directory, const char* name) {
  static thread_local std::pair<FileId, std::uint64_t> last_asked;
  static thread_local std::unordered_map<std::uint64_t, int> positions;
  if (const std::pair asked(real_directory, move_count()); asked != last_asked) {
    last_asked = asked;
    positions.clear();
    for (const ListedName& each : known_order([&] { return real_directory; }))
      positions.emplace(each.name, positions.size());
  }
  const auto found = positions.find(note_hash(name));
  return found != positions.end() ? found->second : static_cast<int>(positions.size());
}

}  // namespace ferry::image
