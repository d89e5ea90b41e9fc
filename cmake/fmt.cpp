// The part of fmt that is not in its inline headers. Debian has it only as a shared library, which
// nodes should not need, and fmt's header-only form doubles the time to compile each source.
#include <fmt/format-inl.h>

namespace fmt::detail {

template dragonbox::decimal_fp<double> dragonbox::to_decimal<double>(double) noexcept;
template dragonbox::decimal_fp<float> dragonbox::to_decimal<float>(float) noexcept;
template char decimal_point_impl<char>(locale_ref);
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template std::locale locale_ref::get<std::locale>() const;

}  // namespace fmt::detail
