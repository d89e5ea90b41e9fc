#include "base/text_file.h"

#include <fcntl.h>

#include "base/fd.h"

namespace ferry {
namespace {

// A line of 160 bytes for each of 100,000 hosts or ranks.
constexpr std::size_t bytes_max = 16 * mebibyte;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

Result<std::string> read_text(const Fd& file) {
  std::string text = FERRY_TRY(read_to_end(file.get(), bytes_max));
  if (text.find('\0') != text.npos)
    return fail("it has a zero byte, so it is binary or UTF-16; save it as plain text in UTF-8");
  if (text.size() > bytes_max)
    return fail("it has over {} MiB, which no job needs; check the path", bytes_max / mebibyte);
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  return text;
}

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  Result<std::string> text = read_text(FERRY_TRY(open_file(path, O_RDONLY)));
  if (!text) return fail("cannot read {}: {}", path, text.error().message);
  return text;
}

}  // namespace ferry
