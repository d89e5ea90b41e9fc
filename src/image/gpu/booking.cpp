#include "image/gpu/booking.h"

#include <algorithm>
#include <mutex>

#include "base/text.h"

namespace ferry::image::gpu {
namespace {

std::mutex bookings_mutex;

std::uint64_t& booked_bytes(const std::string& uuid) {
  static auto& all = *new std::map<std::string, std::uint64_t>;  // threads may outlast main()
  return all[uuid];
}

// The entry of a CUDA_VISIBLE_DEVICES that names the GPU: its number, or the start of its UUID.
std::optional<std::string_view> entry_for(std::string_view list, std::size_t number,
                                          const Device& device) {
  for (const std::string_view entry : split(list, ", ")) {
    if (parse_number<std::size_t>(entry) == number || device.uuid.starts_with(entry)) return entry;
  }
  return std::nullopt;
}

Result<> check_fit(const Need& need, std::size_t number, const Survey& node,
                   const std::optional<std::string>& allowed) {
  if (number >= node.devices.size())
    return fail("it needs GPU {}, and the destination has {} GPUs", number, node.devices.size());
  const Device& device = node.devices[number];
  if (!device.fault.empty())
    return fail("GPU {} of the destination does not answer: {}", number, device.fault);
  if (device.has_mig) return fail("GPU {} of the destination is divided by MIG", number);
  if (device.name != need.device.name)
    return fail("its GPU {} is of the type {}, and the destination's is of the type {}", number,
                need.device.name, device.name);
  if (allowed && !entry_for(*allowed, number, device))
    return fail("it needs GPU {}, and at the destination the job has CUDA_VISIBLE_DEVICES={}",
                number, *allowed);
  if (need.is_named_by_uuid && device.uuid != need.device.uuid)
    return fail(
        "its CUDA_VISIBLE_DEVICES names {}, which the destination lacks; name GPUs by their "
        "numbers",
        need.device.uuid);
  const std::uint64_t free_bytes =
      device.free_bytes - std::min(device.free_bytes, booked_bytes(device.uuid));
  if (free_bytes >= need.bytes) return {};
  return fail("it needs {} MiB on GPU {}, and {} MiB are free there at the destination",
              need.bytes / mebibyte, number, free_bytes / mebibyte);
}

// Ranks that have had one GPU to themselves fit on an unused one of its type.
Result<> check_peaks_fit(const Need& need, std::size_t number, const Device& device,
                         const AcceptedLosses& accepted) {
  constexpr std::uint64_t parts = 16;  // the driver keeps less than one for itself
  const bool is_unused = device.contexts.empty() &&
                         device.free_bytes >= device.total_bytes - device.total_bytes / parts;
  const std::uint64_t free_bytes =
      device.least_free_bytes - std::min(device.least_free_bytes, booked_bytes(device.uuid));
  if (is_unused || device.uuid == need.device.uuid || free_bytes >= need.peak_bytes) return {};
  return accepted.check(Loss::peak_memory,
                        "it has had {} MiB on GPU {}, and at the destination {} MiB are free there "
                        "with its other users at their peaks",
                        need.peak_bytes / mebibyte, number, free_bytes / mebibyte);
}

}  // namespace

std::uint64_t Needs::bytes() const {
  std::uint64_t sum = 0;
  for (const Need& need : devices) sum += need.bytes;
  return sum;
}

Result<> add_process(Needs& needs, const Survey& node, int host_pid,
                     const std::optional<std::string>& visible) {
  needs.driver_version = node.driver_version;
  needs.devices.resize(node.devices.size());
  bool uses_mig = visible && visible->starts_with("MIG-");
  for (std::size_t number = 0; number < node.devices.size(); ++number) {
    const Device& device = node.devices[number];
    Need& need = needs.devices[number];
    need.device = {device.uuid, device.name};
    for (const Context& context : device.contexts)
      need.bytes += context.pid == host_pid ? context.bytes : 0;
    const auto entry = visible ? entry_for(*visible, number, device) : std::nullopt;
    need.is_visible |= !visible || entry || need.bytes > 0;
    need.is_named_by_uuid |= entry && entry->starts_with("GPU-");
    const bool may_be_named = visible && visible->find("GPU-") != std::string::npos;
    if (!device.fault.empty() && (need.is_visible || may_be_named))
      return fail("it may see GPU {}, which does not answer: {}", number, device.fault);
    uses_mig |= need.is_visible && device.has_mig;
  }
  if (uses_mig) return fail("it uses a GPU that is divided by MIG, which the driver cannot save");
  return {};
}

void Booking::keep_at_source(const Needs& needs) {
  const std::scoped_lock lock(bookings_mutex);
  for (const Need& need : needs.devices)
    booked_bytes(need.device.uuid) += bytes_[need.device.uuid] = need.bytes;
}

Result<std::vector<UuidPair>> Booking::book(const Needs& needs, const Survey& node,
                                            const std::optional<std::string>& allowed,
                                            const AcceptedLosses& accepted) {
  if (node.driver_version != needs.driver_version)
    return fail("it uses version {} of NVIDIA's driver, and the destination has {}",
                needs.driver_version, node.driver_version);
  const std::scoped_lock lock(bookings_mutex);
  for (std::size_t number = 0; number < needs.devices.size(); ++number) {
    if (!needs.devices[number].is_visible) continue;
    FERRY_TRY(check_fit(needs.devices[number], number, node, allowed));
    FERRY_TRY(check_peaks_fit(needs.devices[number], number, node.devices[number], accepted));
  }
  std::vector<UuidPair> pairs;
  for (std::size_t i = 0; i < std::min(needs.devices.size(), node.devices.size()); ++i) {
    const std::string& uuid = node.devices[i].uuid;
    if (uuid.empty() || needs.devices[i].device.uuid.empty()) continue;  // it does not answer
    booked_bytes(uuid) += bytes_[uuid] = needs.devices[i].bytes;
    pairs.push_back({needs.devices[i].device.uuid, uuid});
  }
  const auto is_same = [](const UuidPair& pair) { return pair.at_source == pair.at_destination; };
  if (std::ranges::all_of(pairs, is_same)) pairs.clear();
  return pairs;
}

void Booking::release() {
  if (bytes_.empty()) return;
  const std::scoped_lock lock(bookings_mutex);
  for (const auto& [uuid, bytes] : std::exchange(bytes_, {})) booked_bytes(uuid) -= bytes;
}

}  // namespace ferry::image::gpu
