#include "image/source/local_files.h"

#include "base/random.h"
#include "image/file_ids/guest_state.h"
#include "image/files/listing_order.h"
#include "image/local/paths.h"
#include "image/local/way_back.h"
#include "image/proc.h"
#include "image/sections.h"
#include "image/wire.h"

namespace ferry::image {

LocalFiles::LocalFiles(const local::Scope& scope, const std::shared_ptr<const local::Store>& store)
    : offer_{.id = random_number(), .group = scope.group, .has_store = store != nullptr},
      departure_(scope, store),
      declared_(scope.declared),
      store_(store) {}

LocalFiles::LocalFiles(const local::Scope& scope, const std::shared_ptr<const local::Store>& store,
                       local::PartedCopy copy)
    : LocalFiles(scope, store) {
  std::set<std::uint64_t> devices;
  for (const local::CopiedFile& file : *copy.files) devices.insert(file.source.device);
  offer_.id = copy.id;
  offer_.returns_to.emplace(devices.begin(), devices.end());
  returning_ = std::move(copy);
}

bool LocalFiles::carries(const std::string& path) const {
  if (!returning_) return is_captured_ && departure_.carries(path);
  if (!store_) return false;
  std::string original = path;
  for (const local::StoredRoot& root : store_->roots())
    original = local::original_of(original, root.record.aliases);
  return std::ranges::count(*returning_->files, original, &local::CopiedFile::path) > 0;
}

bool LocalFiles::is_same_everywhere(const std::string& path) const {
  return local::is_within_any(path, declared_.same_everywhere) &&
         !local::is_within_any(path, declared_.local) && !offer_.has_store;
}

Result<LocalOffer> LocalFiles::offer() const {
  LocalOffer offer = offer_;
  offer.disks = FERRY_TRY(local::describe_disks());
  return offer;
}

Result<> LocalFiles::send_ahead(Stream& stream, std::span<const int> keepers) {
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(LocalPass{})));
  return departure_.send_ahead(stream, keepers);
}

Result<> LocalFiles::capture(Stream& stream, std::span<const int> keepers) {
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(LocalPass{})));
  FERRY_TRY(departure_.capture(stream, keepers));
  FERRY_TRY(receive_message<bool>(stream));  // the other ranks may open their files from now on
  is_captured_ = true;
  return {};
}

void LocalFiles::part(std::vector<Member> group, local::LeftView view) {
  group_ = std::move(group);
  view.copy = id();
  view.way_back = std::make_shared<local::WayBack>();
  left_view_ = std::make_shared<local::LeftView>(std::move(view));
}

std::shared_ptr<const local::LeftView> LocalFiles::left_view() const {
  return is_captured_ ? left_view_ : nullptr;
}

Result<> LocalFiles::capture_parted(Stream& stream, std::span<const std::uint32_t> ranks) {
  if (returning_) {
    FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(LocalReturn{})));
    return local::send_back(stream, *returning_, store_.get(), ranks);
  }
  const std::unique_lock lock(wave_mutex_, std::try_to_lock);
  if (!lock) return fail_transient("an earlier wave's files are still being sent");
  FERRY_TRY(is_captured_ ? capture_later_wave(stream, ranks) : capture_first_wave(stream));
  FERRY_TRY(receive_message<bool>(stream));
  is_captured_ = true;
  return {};
}

// A file that its rank closes from now on may still have changed after this pass.
Result<> LocalFiles::capture_first_wave(Stream& stream) {
  std::vector<int> keepers;
  for (const auto& [rank, keeper] : group_) {
    keepers.push_back(keeper);
    written_.push_back({rank, local::find_open_files(keeper).written});
  }
  for (const auto& [path, contents] : {std::pair(id_table_path, &left_view_->id_table),
                                       std::pair(listing_order_path, &left_view_->listing_order)}) {
    Result<std::string> found = read_file(seen_by(keepers.front(), path));
    if (!is_missing(found)) *contents = FERRY_TRY(std::move(found));
  }
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(LocalWave{written_, true})));
  return departure_.capture_for_first_wave(stream, keepers);
}

Result<> LocalFiles::capture_later_wave(Stream& stream, std::span<const std::uint32_t> ranks) {
  LocalWave wave;
  local::WaveFiles files;
  for (std::size_t index = 0; index < group_.size(); ++index) {
    const auto& [rank, keeper] = group_[index];
    const bool is_in_wave = std::ranges::count(ranks, rank) > 0;
    const std::vector<FileId>& at_first = written_[index].written;
    (is_in_wave ? files.written : files.of_other_ranks).insert(at_first.begin(), at_first.end());
    if (!is_in_wave) continue;
    const auto [written, read] = local::find_open_files(keeper);
    wave.ranks.push_back({rank, written});
    files.written.insert(written.begin(), written.end());
    files.read.insert(read.begin(), read.end());
  }
  std::erase_if(files.read, [&](FileId file) { return files.of_other_ranks.contains(file); });
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(wave)));
  return departure_.send_again(stream, files);
}

Result<bool> LocalFiles::try_out(Stream& stream, ByteView disks) const {
  const auto destination = FERRY_TRY(decode<local::Disks>(disks));
  const local::Estimate estimate = FERRY_TRY(departure_.inspect(destination));
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(LocalTrial{estimate.usage})));
  FERRY_TRY(receive_message<bool>(stream));
  return std::ranges::any_of(estimate.usage, [](const local::RootUsage& root) {
    return root.is_file || root.usage.inodes > 0;
  });
}

Result<> LocalFiles::try_listings(Stream& stream, ByteView disks,
                                  const std::string& program) const {
  const auto destination = FERRY_TRY(decode<local::Disks>(disks));
  const LocalListings listings{program, FERRY_TRY(departure_.inspect(destination)).listings};
  FERRY_TRY(send_section(stream, local_files_part_name, LocalStage(listings)));
  FERRY_TRY(receive_message<bool>(stream));
  return {};
}

}  // namespace ferry::image
