#include "image/source/local_files.h"

#include "base/random.h"
#include "image/local/paths.h"
#include "image/sections.h"
#include "image/wire.h"

namespace ferry::image {

LocalFiles::LocalFiles(const local::Scope& scope, const std::shared_ptr<const local::Store>& store)
    : offer_{.id = random_number(), .group = scope.group, .has_store = store != nullptr},
      departure_(scope, store),
      declared_(scope.declared) {}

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
