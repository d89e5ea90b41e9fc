#include "image/files/arrival_notice.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr const char* notice_name = "arriving";
constexpr const char* draft_name = "arriving-draft";
constexpr std::size_t notice_bytes_max = 64 * mebibyte;

}  // namespace

ArrivalNotice::ArrivalNotice(int restore_target)
    : directory_(
          open_file(seen_by(restore_target, guest_mount), O_PATH | O_DIRECTORY).value_or(Fd())) {}

ArrivalNotice::~ArrivalNotice() {
  unlinkat(directory_.get(), notice_name, 0);
}

Result<> ArrivalNotice::post(ByteView local_use) const {
  if (!directory_) return {};
  if (local_use.size() > notice_bytes_max)
    return fail("the names of its local files take over {} bytes", notice_bytes_max);
  const Fd draft(
      openat(directory_.get(), draft_name, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!draft || !write_all(draft.get(), local_use) ||
      renameat(directory_.get(), draft_name, directory_.get(), notice_name) != 0)
    return fail_errno("cannot show other jobs where it works");
  return {};
}

// The file may be another user's, and anything.
std::optional<std::string> read_arrival_notice(int pid) {
  const Result<Fd> file = open_file(seen_by(pid, fmt::format("{}/{}", guest_mount, notice_name)),
                                    O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  struct stat status{};
  if (!file || fstat(file->get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      std::cmp_greater(status.st_size, notice_bytes_max))
    return std::nullopt;
  std::string notice(status.st_size, '\0');
  if (!read_exactly(file->get(), std::as_writable_bytes(std::span(notice)))) return std::nullopt;
  return notice;
}

}  // namespace ferry::image
