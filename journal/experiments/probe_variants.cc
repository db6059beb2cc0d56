#include <immintrin.h>
#include <sys/mman.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>
using u64 = uint64_t;
using u32 = uint32_t;
constexpr u64 K = 0x9E3779B97F4A7C15;
double now() {
  return std::chrono::duration<double, std::nano>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
u64* T;
alignas(64) u64 H[600];
alignas(64) u64 O[600];
alignas(64) uint8_t F[600];
u64 ovf;
inline void hash(const u64* k, size_t n, u64 nb, int sh) {
  for (size_t i = 0; i < n; i += 8) {
    auto v = _mm512_mullo_epi64(_mm512_loadu_si512(k + i), _mm512_set1_epi64(K));
    v = _mm512_mul_epu32(_mm512_srli_epi64(v, 32), _mm512_set1_epi64(nb));
    v = _mm512_slli_epi64(_mm512_srli_epi64(v, 32), sh);
    _mm512_store_si512(H + i, _mm512_add_epi64(v, _mm512_set1_epi64((u64)T)));
  }
}
template <int V, int PF>
__attribute__((noinline)) size_t ins(const u64* k, size_t n, u64 nb, u64* out) {
  size_t c = 0;
  if (V == 2 || V == 5)
    hash(k, n, nb * 8, 3);
  else if (V == 4 || V == 7)
    hash(k, n, nb * 2, 5);
  else
    hash(k, n, nb, 6);
  if (PF)
    for (int i = 0; i < PF; i++) __builtin_prefetch((void*)H[i]);
#pragma GCC unroll 4
  for (size_t i = 0; i < n; i++) {
    u64* b = (u64*)H[i];
    u64 key = k[i];
    if (PF) __builtin_prefetch((void*)H[i + PF]);
    if (V == 0) {
      auto v = _mm512_load_si512(b);
      unsigned m =
          _mm512_cmpeq_epi64_mask(v, _mm512_set1_epi64(key)) | _mm512_testn_epi64_mask(v, v);
      if (__builtin_expect(!m, 0)) {
        ovf++;
        continue;
      }
      int j = __builtin_ctz(m);
      u64 o = b[j];
      b[j] = key;
      out[c] = key;
      c += o != key;
    }
    if (V == 1) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(key);
      unsigned m = _mm512_cmpeq_epi64_mask(v, kv);
      if (__builtin_expect(b[7] != 0, 0)) {
        ovf++;
        continue;
      }
      _mm512_store_si512(b, _mm512_mask_alignr_epi64(v, (__mmask8)((m - 1) >> 8), v, kv, 7));
      F[i] = m;
    }
    if (V == 2) {
      u64 o = *b;
      O[i] = o;
      *b = o ? o : key;
      asm volatile("" ::: "memory");
    }
    if (V == 5) {
      u64 o = *b;
      O[i] = o;
      *b = key;
    }
    if (V == 3) {  // move to front, evict last
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(key);
      unsigned m = _mm512_cmpeq_epi64_mask(v, kv);
      _mm512_store_si512(b, _mm512_mask_alignr_epi64(v, (__mmask8)(m ^ (m - 1)), v, kv, 7));
      F[i] = m;
    }
    if (V == 6) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(key);
      F[i] = _mm512_cmpeq_epi64_mask(v, kv);
    }
    if (V == 8) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(key);
      _mm512_store_si512(b, _mm512_alignr_epi64(v, kv, 7));
    }
    if (V == 4) {
      auto v = _mm256_load_si256((__m256i*)b);
      auto kv = _mm256_set1_epi64x(key);
      unsigned m = _mm256_cmpeq_epi64_mask(v, kv);
      _mm256_store_si256((__m256i*)b,
                         _mm256_mask_alignr_epi64(v, (__mmask8)((m - 1) >> 8), v, kv, 3));
      F[i] = m;
    }
  }
  if (V != 0)
    for (size_t i = 0; i < n; i += 8) {
      auto kv = _mm512_loadu_si512(k + i);
      __mmask8 m;
      if (V == 2 || V == 5)
        m = _mm512_cmpneq_epi64_mask(kv, _mm512_load_si512(O + i));
      else {
        auto f = _mm_loadl_epi64((__m128i*)(F + i));
        m = _mm_testn_epi8_mask(f, f);
      }
      _mm512_storeu_si512(out + c, _mm512_maskz_compress_epi64(m, kv));
      c += __builtin_popcount(m);
    }
  return c;
}
template <int V, int PF>
void go() {
  printf("V%d PF%d:", V, PF);
  for (size_t d : {1024, 8192, 16384, 32768, 65536, 262144}) {
    std::mt19937_64 r;
    std::vector<u64> u(d), k(d * 3), out(d * 3 + 64);
    for (auto& x : u) x = r();
    for (size_t i = 0; i < d * 3; i++) k[i] = u[(i / 3 + r() % (r() % 2 ? 64 : d)) % d];
    u64 nb = d / 3;
    double best = 1e9;
    size_t c;
    for (int t = 0; t < 30; t++) {
      double a = now();
      memset(T, 0, nb * 64);
      c = 0;
      for (size_t i = 0; i < d * 3; i += 512) c += ins<V, PF>(&k[i], 512, nb, &out[c]);
      best = std::min(best, (now() - a) / (d * 3));
    }
    printf(" %zuK %.2f(%.2f)", nb / 16, best, 1. * c / d);
  }
  puts("");
}
int main() {
  T = (u64*)aligned_alloc(2 << 20, 16 << 20);
  madvise(T, 16 << 20, MADV_HUGEPAGE);
  {
    double a = now();
    u64 x = 1;
    for (int i = 0; i < 100000000; i++) asm volatile("imul %0,%0" : "+r"(x));
    printf("GHz %.2f\n", 3e8 / (now() - a));
  }
  {
    double a = now();
    __m512i x[12];
    for (int i = 0; i < 12; i++) x[i] = _mm512_set1_epi64(i);
    for (int i = 0; i < 10000000; i++) {
      _Pragma("GCC unroll 12") for (int j = 0; j < 12;
                                    j++) asm volatile("vpminuq %0,%0,%0" : "+v"(x[j]));
    }
    printf("minuq/ns %.2f\n", 12e7 / (now() - a));
    a = now();
    for (int i = 0; i < 10000000; i++) {
      _Pragma("GCC unroll 12") for (int j = 0; j < 12;
                                    j++) asm volatile("vpminud %0,%0,%0" : "+v"(x[j]));
    }
    printf("minud/ns %.2f\n", 12e7 / (now() - a));
    a = now();
    for (int i = 0; i < 10000000; i++) {
      _Pragma("GCC unroll 12") for (int j = 0; j < 12;
                                    j++) asm volatile("vpermt2q %0,%0,%0" : "+v"(x[j]));
    }
    printf("permt2/ns %.2f\n", 12e7 / (now() - a));
  }
  go<0, 0>();
  go<0, 16>();
  go<1, 0>();
  go<1, 16>();
  go<2, 0>();
  go<2, 16>();
  go<5, 0>();
  go<5, 16>();
  go<3, 0>();
  go<3, 16>();
  go<4, 0>();
  go<4, 16>();
  go<6, 0>();
  go<6, 16>();
  go<8, 0>();
  go<8, 16>();
}
