#include "image/daemons/name_caches.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <cstring>
#include <map>
#include <mutex>

#include "image/files/file.h"

namespace ferry::image {
namespace {

constexpr auto places = std::to_array<std::pair<std::string_view, CacheKind>>({
    {"/var/lib/sss/mc/", CacheKind::sssd},
    {"/memfd:ferry-retired-sssd ", CacheKind::sssd},
    {"/var/cache/nscd/", CacheKind::nscd},
    {"/var/db/nscd/", CacheKind::nscd},
    {"/var/lib/nscd/", CacheKind::nscd},
    {"/run/nscd/", CacheKind::nscd},
    {"/memfd:ferry-retired-nscd ", CacheKind::nscd},
});

Result<Fd> sealed_file(const char* name, ByteView contents) {
  Fd file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file) return fail_errno("cannot make a memfd");
  FERRY_TRY(write_all(file.get(), contents));
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE);
  return open_file(path_to(file.get()), O_RDONLY);
}

// To sssd's clients a word of ones is an invalid header, slot or record. Such a file takes some
// 10 MB, so the ranks of a node share it.
Result<Fd> make_sssd_cache(std::uint64_t size) {
  static std::mutex mutex;
  static std::map<std::uint64_t, Fd> by_size;
  const std::scoped_lock lock(mutex);
  Fd& file = by_size[size];
  if (!file) file = FERRY_TRY(sealed_file("ferry-retired-sssd", Bytes(size, std::byte{0xff})));
  return open_file(path_to(file.get()), O_RDONLY);
}

struct NscdHeader {
  std::int32_t version;
  std::int32_t header_bytes;
  std::uint32_t collections;  // odd during one, which voids what a client has just read
  std::int32_t is_running;
  std::int64_t last_seen_running;
};

Result<Fd> make_nscd_cache(Bytes contents) {
  NscdHeader header{};
  if (contents.size() < sizeof header) return fail("its cache of nscd is too short");
  std::memcpy(&header, contents.data(), sizeof header);
  header = {header.version, header.header_bytes, header.collections | 1, 0, 0};
  std::memcpy(contents.data(), &header, sizeof header);
  return sealed_file("ferry-retired-nscd", contents);
}

}  // namespace

std::optional<CacheKind> cache_kind_of(std::string_view name) {
  for (const auto& [place, kind] : places) {
    if (name.starts_with(place)) return kind;
  }
  return std::nullopt;
}

Result<Fd> make_retired_cache(const RetiredCache& cache) {
  return cache.kind == CacheKind::sssd ? make_sssd_cache(cache.size)
                                       : make_nscd_cache(cache.contents);
}

}  // namespace ferry::image
