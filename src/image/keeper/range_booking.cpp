#include "image/keeper/range_booking.h"

#include <cstdlib>
#include <numeric>
#include <vector>

namespace ferry::image::keeper {

std::uint32_t RangeBooking::choose(const RangeChoices& choices, std::int32_t host_pid) {
  std::vector<std::uint32_t> order(choices.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](std::uint32_t choice) {
    return std::abs(choices[choice].first - host_pid) > 2 * small_pid_max;
  });
  const auto booked = std::ranges::find_if(
      order, [&](std::uint32_t choice) { return lock(F_WRLCK, choices[choice]); });
  return booked != order.end() ? *booked : order.front();
}

void RangeBooking::share(const PidRange& range) {
  lock(F_RDLCK, range);
}

bool RangeBooking::lock(short type, const PidRange& range) {
  constexpr off_t first_byte = 0x6665'7272'7970'0000;  // "ferryp"
  const flock bytes{.l_type = type,
                    .l_whence = SEEK_SET,
                    .l_start = first_byte + range.first,
                    .l_len = range.count};
  return fcntl(file_.get(), F_OFD_SETLK, &bytes) == 0;
}

}  // namespace ferry::image::keeper
