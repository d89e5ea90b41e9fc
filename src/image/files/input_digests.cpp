#include "image/files/input_digests.h"

#include <algorithm>
#include <filesystem>

#include "base/hang_watch.h"
#include "image/files/local_listing.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Neither host may wait for the other as long as a stream may be silent.
constexpr std::uint64_t batch_bytes = 256 * mebibyte;
constexpr std::size_t batch_paths = 1000;

using Sizes = std::vector<std::pair<std::string, std::uint64_t>>;

Sizes unread_in(const LocalListing& listing, const std::vector<std::uint64_t>& exempt) {
  Sizes found;
  for (const ListedDirectory& directory : listing.directories) {
    for (const LocalEntry& entry : directory.entries) {
      if (entry.stamp.size == 0 || entry.digest) continue;
      const std::string path = std::filesystem::path(directory.path) / entry.name;
      if (!std::ranges::binary_search(exempt, note_hash(path)))
        found.emplace_back(path, entry.stamp.size);
    }
  }
  return found;
}

bool is_unread(const File& file) {
  return file.kind == FileKind::named && !file.written && !file.networked && !file.digest;
}

bool is_partly_read(const LocalListing& listing) {
  return !listing.is_complete || !unread_in(listing, {}).empty();
}

Result<> digest_in_batches(int pid, const Sizes& input, const AnnounceInput& announce) {
  for (auto next = input.begin(); next != input.end();) {
    std::vector<std::string> batch;
    for (std::uint64_t bytes = 0;
         next != input.end() && bytes < batch_bytes && batch.size() < batch_paths; ++next) {
      batch.push_back(next->first);
      bytes += next->second;
    }
    FERRY_TRY(announce(batch));
    FERRY_TRY(digest_files(pid, batch));
  }
  return {};
}

}  // namespace

bool has_unread_input(const FileList& forecast) {
  return is_partly_read(forecast.local.listing) || std::ranges::any_of(forecast.files, is_unread);
}

Result<> digest_all_input(const Process::State& process, const FileList& forecast,
                          const AnnounceInput& announce) {
  const int pid = process.kept->pid();
  const LocalView& view = forecast.local;
  const std::vector<std::uint32_t> unshared_areas = FERRY_TRY(announce({}));
  if (unshared_areas.empty()) return {};
  if (is_partly_read(view.listing)) {
    FERRY_TRY(walk_in_parts(process, view, unshared_areas, [&](const LocalListing& part) {
      return digest_in_batches(pid, unread_in(part, view.listing.exempt), announce);
    }));
  }
  Sizes others;
  for (const File& file : forecast.files) {
    if (is_unread(file)) others.emplace_back(file.path, file.stamp.size);
  }
  FERRY_TRY(digest_in_batches(pid, others, announce));
  FERRY_TRY(announce({}));
  return {};
}

Result<> digest_files(int pid, const std::vector<std::string>& paths) {
  for (struct stat status{}; const std::string& path : paths) {
    FERRY_TRY(check_not_abandoned());
    const std::string here = seen_by(pid, path);
    if (lstat(here.c_str(), &status) == 0 && S_ISREG(status.st_mode))
      std::ignore = file_digest(here);
  }
  return {};
}

}  // namespace ferry::image
