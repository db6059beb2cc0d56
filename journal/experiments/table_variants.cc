#include <bits/stdc++.h>
#include <immintrin.h>
#include <sys/mman.h>
using u64 = uint64_t;
using u32 = uint32_t;
using Vv = std::vector<u64>;
constexpr u64 K = 0x9E3779B97F4A7C15;
double now() {
  return std::chrono::duration<double, std::nano>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
char* T;
alignas(64) u32 H[600];
alignas(64) u64 O[600];
alignas(64) u32 G[600];
alignas(64) uint8_t F[600];
u64 ovf;
alignas(64) u64 out[1 << 20], M[600];
alignas(64) u32 P[256][16];
inline void hash(const u64* k, size_t n, u64 nb, int sh) {
  for (size_t i = 0; i < n; i += 8) {
    auto v = _mm512_mullo_epi64(_mm512_loadu_si512(k + i), _mm512_set1_epi64(K));
    v = _mm512_mul_epu32(_mm512_srli_epi64(v, 32), _mm512_set1_epi64(nb));
    v = _mm512_slli_epi64(_mm512_srli_epi64(v, 32), sh);
    _mm256_store_si256((__m256i*)(H + i), _mm512_cvtepi64_epi32(v));
  }
}
enum { MTF, AL, AL256, T32, T32W, DM, XC, LK, GA, LK32, T32B };
const char* N[] = {"mtf",  "alignr",  "al256",     "tag32",   "tag32x16", "direct",
                   "xchg", "look+al", "gath+xchg", "look32+", "tag32nb"};
template <int V, int PF>
__attribute__((noinline)) size_t ins(const u64* k, size_t n, u64 bytes, u64* out, bool want) {
  size_t c = 0;
  char* const T = ::T;
  int sh = V == DM || V == XC || V == GA                      ? 3
           : V == AL256 || V == T32 || V == LK32 || V == T32B ? 5
                                                              : 6;
  hash(k, n, bytes >> sh, sh);
  if (want && (V == LK || V == LK32 || V == GA)) {
    if (V != GA) {
      _Pragma("GCC unroll 8") for (size_t i = 0; i < n; i++) {
        if (V == LK)
          F[i] = _mm512_cmpeq_epi64_mask(_mm512_load_si512(T + H[i]), _mm512_set1_epi64(k[i]));
        else
          F[i] = _mm256_cmpeq_epi32_mask(_mm256_load_si256((__m256i*)(T + H[i])),
                                         _mm256_set1_epi32(*(u32*)(k + i)));
      }
    }
    size_t m = 0;
    for (size_t i = 0; i < n; i += 8) {
      auto kv = _mm512_loadu_si512(k + i);
      __mmask8 x;
      if (V == GA)
        x = _mm512_cmpneq_epi64_mask(
            kv, _mm512_i32gather_epi64(_mm256_load_si256((__m256i*)(H + i)), T, 1));
      else {
        auto f = _mm_loadl_epi64((__m128i*)(F + i));
        x = _mm_testn_epi8_mask(f, f);
      }
      _mm512_storeu_si512(M + m, _mm512_mask_compress_epi64(kv, x, kv));
      m += __builtin_popcount(x);
    }
    return ins < V == LK ? AL : V == GA ? XC : T32, PF > (M, m, bytes, out, 1);
  }
  if (PF)
    for (int i = 0; i < PF; i++) __builtin_prefetch(T + H[i]);
  u64 o = 0;
#pragma GCC unroll 4
  for (size_t i = 0; i < n; i++) {
    u64* b = (u64*)(T + H[i]);
    if (PF) __builtin_prefetch(T + H[i + PF]);
    if (V == MTF) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(k[i]);
      unsigned m = _mm512_cmpeq_epi64_mask(v, kv);
      if (__builtin_expect(b[7] != 0, 0)) {
        o++;
        F[i] = 1;
        continue;
      }
      _mm512_store_si512(
          b, _mm512_mask_mov_epi64(_mm512_permutexvar_epi32(_mm512_load_si512(P[m]), v), 1, kv));
      F[i] = m;
    }
    if (V == AL || V == LK) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi64(k[i]);
      unsigned m = _mm512_cmpeq_epi64_mask(v, kv);
      if (__builtin_expect(b[7] != 0, 0)) {
        o++;
        F[i] = 1;
        continue;
      }
      _mm512_store_si512(b, _mm512_mask_alignr_epi64(v, (__mmask8)(m ^ (m - 1)), v, kv, 7));
      F[i] = m;
    }
    if (V == AL256) {
      auto v = _mm256_load_si256((__m256i*)b);
      auto kv = _mm256_set1_epi64x(k[i]);
      unsigned m = _mm256_cmpeq_epi64_mask(v, kv);
      if (__builtin_expect(b[3] != 0, 0)) {
        o++;
        F[i] = 1;
        continue;
      }
      _mm256_store_si256((__m256i*)b,
                         _mm256_mask_alignr_epi64(v, (__mmask8)(m ^ (m - 1)), v, kv, 3));
      F[i] = m;
    }
    if (V == T32 || V == LK32 || V == T32B) {
      auto v = _mm256_load_si256((__m256i*)b);
      auto kv = _mm256_set1_epi32(*(u32*)(k + i));
      unsigned m = _mm256_cmpeq_epi32_mask(v, kv);
      if (V != T32B && __builtin_expect(((u32*)b)[7] != 0, 0)) {
        o++;
        F[i] = 1;
        continue;
      }
      _mm256_store_si256((__m256i*)b,
                         _mm256_mask_alignr_epi32(v, (__mmask8)(m ^ (m - 1)), v, kv, 7));
      F[i] = m;
    }
    if (V == T32W) {
      auto v = _mm512_load_si512(b);
      auto kv = _mm512_set1_epi32(*(u32*)(k + i));
      unsigned m = _mm512_cmpeq_epi32_mask(v, kv);
      if (__builtin_expect(((u32*)b)[15] != 0, 0)) {
        o++;
        F[i] = 1;
        continue;
      }
      _mm512_store_si512(b, _mm512_mask_alignr_epi32(v, (__mmask16)(m ^ (m - 1)), v, kv, 15));
      F[i] = m != 0;
    }
    if (V == DM) {
      u64 o = *b, key = k[i];
      O[i] = o;
      asm("test %1,%1; cmovne %1,%0" : "+r"(key) : "r"(o) : "cc");
      *b = key;
    }
    if (V == XC || V == GA) {
      u64 o = *b;
      O[i] = o;
      *b = k[i];
    }
  }
  ovf += o;
  if (want)
    for (size_t i = 0; i < n; i += 8) {
      auto kv = _mm512_loadu_si512(k + i);
      __mmask8 m;
      if (V == DM || V == XC)
        m = _mm512_cmpneq_epi64_mask(kv, _mm512_load_si512(O + i));
      else {
        auto f = _mm_loadl_epi64((__m128i*)(F + i));
        m = _mm_testn_epi8_mask(f, f);
      }
      _mm512_storeu_si512(out + c, _mm512_mask_compress_epi64(kv, m, kv));
      c += __builtin_popcount(m);
    }
  return c;
}
alignas(64) uint8_t C[1 << 18];
alignas(64) uint8_t S[600];
alignas(64) u32 H2[600];
// W: slot bytes. L: log2 slots. MODE 0 two-pass, 1 one-pass branch
template <int W, int L, int MODE, int PF>
inline void app(const u64* k, size_t n, const u32* H) {
  char* const T = ::T;
  constexpr int SH = L + (W == 8 ? 3 : 2);
  if (MODE == 0) {
    _Pragma("GCC unroll 8") for (size_t i = 0; i < n; i++) {
      u32 b = H[i];
      u32 s = C[b];
      S[i] = s;
      C[b] = s + 1;
      asm("" ::: "memory");
    }
    for (size_t i = 0; i < n; i += 16) {
      auto s = _mm512_cvtepu8_epi32(_mm_load_si128((__m128i*)(S + i)));
      auto m = _mm512_cmplt_epu32_mask(s, _mm512_set1_epi32(1 << L));
      ovf += __builtin_popcount(~m & ((1 << std::min<size_t>(16, n - i)) - 1));
      _mm512_store_si512(
          G + i, _mm512_maskz_add_epi32(m, _mm512_slli_epi32(_mm512_load_si512(H + i), L), s));
    }
    _Pragma("GCC unroll 8") for (size_t i = 0; i < n; i++) {
      if (W == 8)
        ((u64*)T)[G[i]] = k[i];
      else
        ((u32*)T)[G[i]] = k[i];
      asm("" ::: "memory");
    }
  } else {
    u64 o = 0;
    _Pragma("GCC unroll 4") for (size_t i = 0; i < n; i++) {
      u64 b = H[i];
      u64 s = C[b];
      if (__builtin_expect(s >= (1 << L), 0)) {
        o++;
        continue;
      }
      C[b] = s + 1;
      if (W == 8)
        ((u64*)T)[(b << L) + s] = k[i];
      else
        ((u32*)T)[(b << L) + s] = k[i];
    }
    ovf += o;
  }
}
template <int W, int L, int MODE, int PF>
__attribute__((noinline)) size_t ins2(const u64* k, size_t n, u64 bytes, u64* out, bool want) {
  char* const T = ::T;
  constexpr int SH = L + (W == 8 ? 3 : 2);
  if (!want) {
    hash(k, n, bytes >> SH, 0);
    app<W, L, MODE, PF>(k, n, H);
    return 0;
  }
  hash(k, n, bytes >> SH, SH);
  _Pragma("GCC unroll 8") for (size_t i = 0; i < n; i++) {
    if (PF) __builtin_prefetch(T + H[i + PF]);
    if (W == 8 && L == 3)
      F[i] = _mm512_cmpeq_epi64_mask(_mm512_load_si512(T + H[i]), _mm512_set1_epi64(k[i]));
    else if (W == 8)
      F[i] = _mm256_cmpeq_epi64_mask(_mm256_load_si256((__m256i*)(T + H[i])),
                                     _mm256_set1_epi64x(k[i]));
    else
      F[i] = _mm256_cmpeq_epi32_mask(_mm256_load_si256((__m256i*)(T + H[i])),
                                     _mm256_set1_epi32(*(u32*)(k + i)));
  }
  size_t m = 0;
  for (size_t i = 0; i < n; i += 8) {
    auto kv = _mm512_loadu_si512(k + i);
    auto f = _mm_loadl_epi64((__m128i*)(F + i));
    __mmask8 x = _mm_testn_epi8_mask(f, f);
    _mm512_storeu_si512(out + m, _mm512_mask_compress_epi64(kv, x, kv));
    m += __builtin_popcount(x);
  }
  hash(out, m, bytes >> SH, 0);
  app<W, L, MODE, PF>(out, m, H);
  return m;
}
struct B {
  Vv v[5];
};
std::vector<B> bs;
double pos;
struct R {
  std::string n;
  std::function<size_t(B&)> f;
  double t = 0, c = 0, o = 0;
};
std::vector<R> rs;
template <int V, int PF>
void add(int bpk) {
  rs.push_back(
      {std::string(N[V]) + " pf" + std::to_string(PF) + " B" + std::to_string(bpk), [=](B& b) {
         u64 bytes = ((b.v[1].size() + 2 * b.v[2].size()) * bpk + 1024) / 64 * 64;
         memset(T, 0, bytes);
         size_t c = 0;
         for (int t = 1; t < 5; t++)
           for (size_t i = 0; i + 8 < b.v[t].size(); i += 256)
             c += ins<V, PF>(&b.v[t][i], std::min<size_t>(256, (b.v[t].size() - i) & ~7), bytes,
                             out + c, t > 2);
         return c;
       }});
}
template <int W, int L, int MODE, int PF>
void add2(int bpk, size_t bt = 256, bool clr = true) {
  char n[99];
  sprintf(n, "app w%d L%d m%d pf%d B%d bt%zu c%d", W, L, MODE, PF, bpk, bt, clr);
  rs.push_back({n, [=](B& b) {
                  u64 bytes = ((b.v[1].size() + 2 * b.v[2].size()) * bpk + 1024) / 64 * 64;
                  memset(T, 0, bytes);
                  if (!clr) memset(T, 0, bytes);
                  memset(C, 0, bytes / W >> L);
                  size_t c = 0;
                  for (int t = 1; t < 5; t++)
                    for (size_t i = 0; i + 8 < b.v[t].size(); i += bt)
                      c += ins2<W, L, MODE, PF>(&b.v[t][i],
                                                std::min<size_t>(bt, (b.v[t].size() - i) & ~7),
                                                bytes, out + c, t > 2);
                  return c;
                }});
}
int main(int c, char** a) {
  T = (char*)aligned_alloc(2 << 20, 16 << 20);
  madvise(T, 16 << 20, MADV_HUGEPAGE);
  for (int m = 0; m < 256; m++)
    for (int h = 2; h < 16; h++) P[m][h] = h / 2 <= std::countr_zero((unsigned)m) ? h - 2 : h;
#include "variants.h"
  for (int f = 1; f < c; f++) {
    bs.clear();
    pos = 0;
    FILE* p = fopen(a[f], "r");
    u64 h[2];
    while (fread(h, 8, 2, p) == 2 && bs.size() < 60) {
      Vv k(h[1]);
      fread(k.data(), 8, h[1], p);
      if (h[0] == 0) bs.emplace_back();
      auto& b = bs.back();
      for (auto x : k)
        if (h[0] < 4 || (x >= b.v[0][0] && x <= b.v[0][1])) b.v[h[0]].push_back(x);
      if (h[0] == 2) pos += h[1];
    }
    for (auto& r : rs) r.t = r.c = r.o = 0;
    for (auto& b : bs)
      for (auto& r : rs) {
        std::vector<double> ts;
        for (int k = 0; k < 5; k++) {
          ovf = 0;
          double t = now();
          auto c = r.f(b);
          ts.push_back(now() - t);
          if (!k) r.c += c, r.o += ovf;
        }
        std::ranges::sort(ts);
        r.t += ts[2];
      }
    puts(a[f]);
    for (auto& r : rs)
      printf("  %-34s %.1f ns/pos out %.2f ovf %.3f\n", r.n.c_str(), r.t / pos, r.c / pos,
             r.o / pos);
  }
}
