/** Returns a minimal ICC profile with the sRGB primaries and a gamma of 2.2. */
export function createRgbProfile() {
  const encodeWords = (...values: number[]) => Buffer.from(new Uint32Array(values).buffer).swap32();
  const encodeXyz = (...values: number[]) =>
    Buffer.concat([Buffer.from("XYZ \0\0\0\0"), encodeWords(...values.map((value) => Math.round(value * 65536)))]);
  const curve = Buffer.concat([Buffer.from("curv\0\0\0\0"), encodeWords(1, 0x02330000)]);
  const tags = Object.entries({
    wtpt: encodeXyz(0.9642, 1, 0.8249),
    rXYZ: encodeXyz(0.4361, 0.2225, 0.0139),
    gXYZ: encodeXyz(0.3851, 0.7169, 0.0971),
    bXYZ: encodeXyz(0.1431, 0.0606, 0.7141),
    rTRC: curve,
    gTRC: curve,
    bTRC: curve,
  });
  const profile = Buffer.alloc(132 + 32 * tags.length);
  encodeWords(profile.length, 0, 0x02100000).copy(profile);
  profile.write("mntrRGB XYZ ", 12);
  profile.write("acsp", 36);
  tags[0]?.[1].copy(profile, 68, 8);
  profile.writeUInt32BE(tags.length, 128);
  for (const [index, [name, data]] of tags.entries()) {
    const offset = 132 + 12 * tags.length + 20 * index;
    Buffer.concat([Buffer.from(name), encodeWords(offset, data.length)]).copy(profile, 132 + 12 * index);
    data.copy(profile, offset);
  }
  return profile;
}
