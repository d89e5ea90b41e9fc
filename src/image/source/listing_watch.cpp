#include "image/source/listing_watch.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/timeouts/image.h"
#include "image/file_ids/guest_memory.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr int looks_for_lasting_listings = 20;

using Listings = std::set<std::pair<std::string, std::uint64_t>>;

bool is_in_tree_walk(int pid) {
  const Result<RemoteMemory> memory = RemoteMemory::open(pid);
  const std::optional<GuestMemory> guest = memory ? GuestMemory::find(*memory) : std::nullopt;
  return guest && guest->usage().tree_walks > 0;
}

bool is_directory(const std::string& link) {
  struct statx status{};
  return statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISDIR(status.stx_mode);
}

// A tree walk is an entry with no path. A listing on a file server goes on at the destination.
void add_listings(int pid, Listings& found) {
  if (is_in_tree_walk(pid)) found.emplace("", 0);
  for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    if (!is_directory(link)) continue;
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    const std::uint64_t offset = leading_number(value_after(info, "pos"));
    if (offset != 0 && !is_networked(link)) found.emplace(read_link(link).value_or(""), offset);
  }
}

Listings listings_of(std::span<const int> pids) {
  Listings found;
  for (const int pid : pids) add_listings(pid, found);
  return found;
}

}  // namespace

void let_run(int pid, Instant deadline) {
  const auto cpu_use = [&] { return read_proc(pid, "schedstat").value_or(""); };
  const auto is_runnable = [&] {
    return value_after(read_proc(pid, "status").value_or(""), "State").starts_with('R');
  };
  const std::string before = cpu_use();
  do {
    std::this_thread::sleep_for(timeouts::listing_sample_interval);
  } while (!before.empty() && cpu_use() == before && is_runnable() && Clock::now() < deadline);
}

void ListingWatch::observe(std::span<const int> pids, std::vector<HeldDirectory>& directories) {
  lasting_ = listings_of(pids);
  const Instant deadline = Clock::now() + timeouts::listing_end;
  for (int look = 1; look < looks_for_lasting_listings && !lasting_.empty(); ++look) {
    for (const int pid : pids) let_run(pid, deadline);
    const Listings present = listings_of(pids);
    std::erase_if(lasting_, [&](const auto& listing) { return !present.contains(listing); });
  }
  for (HeldDirectory& held : directories) {
    const auto is_here = [&](const auto& listing) { return listing.first == held.file.path; };
    held.listing &= held.file.networked || std::ranges::any_of(lasting_, is_here);
  }
}

bool ListingWatch::is_in_passing_listing(std::span<const int> pids) const {
  return !std::ranges::includes(lasting_, listings_of(pids));
}

}  // namespace ferry::image
