/** Cursors over bytes with LEB128 integers, as the WebAssembly binary format has them. */

export class ByteReader {
  readonly bytes: Uint8Array;
  offset = 0;

  constructor(bytes: Uint8Array) {
    this.bytes = bytes;
  }

  readByte(): number {
    if (this.offset >= this.bytes.length) throw new RangeError(`the module ends after ${this.bytes.length} bytes`);
    return this.bytes[this.offset++] as number;
  }

  /** Reads an unsigned integer of at most 31 bits. */
  readUint(): number {
    for (let value = 0, shift = 0; ; shift += 7) {
      const byte = this.readByte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
  }

  /** Reads a signed integer of at most 28 bits. */
  readInt(): number {
    const start = this.offset;
    const value = this.readUint();
    const unusedBitCount = 32 - 7 * (this.offset - start);
    return (value << unusedBitCount) >> unusedBitCount;
  }

  /** Reads `size` bytes. By default their number precedes them. */
  readBytes(size = this.readUint()): Uint8Array {
    if (size < 0 || this.offset + size > this.bytes.length)
      throw new RangeError(`the module lacks ${size} bytes at offset ${this.offset}`);
    this.offset += size;
    return this.bytes.subarray(this.offset - size, this.offset);
  }
}

export class ByteWriter {
  readonly #bytes: Uint8Array<ArrayBuffer>;
  size = 0;

  constructor(capacity: number) {
    this.#bytes = new Uint8Array(capacity);
  }

  writeByte(byte: number): void {
    this.#bytes[this.size++] = byte;
  }

  writeUint(value: number): void {
    let rest = value;
    for (; rest >= 0x80; rest >>= 7) this.writeByte(rest | 0x80);
    this.writeByte(rest);
  }

  writeInt(value: number): void {
    let rest = value;
    for (; rest >= 0x40 || rest < -0x40; rest >>= 7) this.writeByte(rest | 0x80);
    this.writeByte(rest & 0x7f);
  }

  /** Copies one integer of any size. */
  copyInteger(reader: ByteReader): void {
    for (let byte = 0x80; byte >= 0x80; this.writeByte(byte)) byte = reader.readByte();
  }

  writeBytes(bytes: Uint8Array): void {
    this.#bytes.set(bytes, this.size);
    this.size += bytes.length;
  }

  writeSizedBytes(bytes: Uint8Array): void {
    this.writeUint(bytes.length);
    this.writeBytes(bytes);
  }

  /** Returns a view of what was written. It throws a RangeError if that exceeded the capacity. */
  getBytes(): Uint8Array<ArrayBuffer> {
    return new Uint8Array(this.#bytes.buffer, 0, this.size);
  }
}
